"""A node must rest after the load, and only an election has a rest measured anew."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rig import rest
from rig.plan import Plan

PLAN = Plan(hosts=["a", "b", "c"], duration=60, settle=40)
NODE = PLAN.nodes[0]


def verdicts(writes=(), elections=(), late=(), silent=(), lagging=()):
    """Give what is broken, if a node does each of these in those seconds."""
    now = -30.0

    async def until(time):
        nonlocal now
        now = max(now, time)

    async def status(*_):
        second = int(now // 1)
        own = {"addr": NODE.addr, "lag": second in lagging, "replay_bytes": second in late}
        fence = str(1 + sum(it <= now for it in elections))
        return {} if second in silent else {"fence": fence, "nodes": [own]}

    def usage():
        return {"written": sum(it < now for it in [*writes, *elections])}

    clock = SimpleNamespace(now=lambda: now, until=until)
    site = Mock(plan=PLAN, started=now, clock=clock, result=status)
    asyncio.run(rest.judge(site, SimpleNamespace(node=NODE, usage=usage)))
    return [call.args[1].how.split()[1] for call in site.broken.call_args_list]


ALWAYS = range(-30, 200)


@pytest.mark.parametrize(
    ("course", "broken"),
    [
        ({}, []),
        ({"writes": [-8]}, ["wrote"]),
        ({"writes": [96]}, ["wrote"]),
        ({"elections": [-8, 99]}, []),
        ({"elections": [92], "writes": [94]}, []),
        ({"late": range(60, 97), "writes": [96]}, []),
        ({"elections": [95], "writes": [107]}, ["wrote"]),
        ({"late": range(60, 97), "writes": [102]}, ["wrote"]),
        ({"late": range(-30, -10), "writes": [-7]}, ["wrote"]),
        ({"silent": range(95, 200), "writes": [96]}, ["wrote"]),
        ({"silent": ALWAYS}, ["never"]),
        ({"lagging": ALWAYS}, ["never"]),
        ({"late": range(60, 200)}, ["never"]),
        ({"elections": range(60, 200, 5)}, ["never"]),
    ],
)
def test_no_write_is_excused_and_a_last_rest_must_come(monkeypatch, course, broken):
    monkeypatch.setattr(rest.witness, "idle", AsyncMock())
    assert verdicts(**course) == broken
