"""Machines agree on the run's time, whatever their wall clocks say."""

import asyncio
import random
import time

import pytest

from rig import clock
from rig.plan import Plan


def test_a_machine_takes_the_time_from_any_other_of_its_run(monkeypatch):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    first, second, third = hosts = [f"{network}.{n}" for n in (1, 2, 3)]
    plan, other_run = Plan(hosts=hosts), Plan(hosts=hosts, seed=1)
    monkeypatch.setattr(time, "time", lambda: random.uniform(0, 2e9))

    async def agree():
        telling = asyncio.create_task(clock.tell(plan, second, clock.Clock(1234.5)))
        await asyncio.sleep(0)
        learned = await clock.agree(plan, third)
        started = await clock.agree(other_run, first)
        telling.cancel()
        return learned, started

    learned, started = asyncio.run(agree())
    assert learned.zero == pytest.approx(1234.5, abs=clock.PATIENCE)
    assert started.zero > time.monotonic()


@pytest.mark.parametrize("jump", [-7200, -2, 2, 7200])
def test_stamps_keep_their_meaning_across_a_jump(jump):
    stamps = clock.Stamps(1000)
    assert stamps.convert(1005, 1000, now=5.1) == 5
    # This line was written before the jump, and read after it.
    assert stamps.convert(1006, 1000 + jump, now=6.5) == 6
    assert stamps.convert(1007 + jump, 1000 + jump, now=7.1) == 7
    assert stamps.convert(1008 + jump, 1000 + jump, now=20) == 8
