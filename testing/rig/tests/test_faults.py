"""A fault waits for its partition's health, and gives way to the next wave."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rig import faults
from rig.plan import Fault, Plan


@pytest.mark.parametrize(("healthy_from", "at"), [(0, 9), (12, 12), (17, None)])
def test_a_fault_strikes_only_a_healthy_partition(tmp_path, monkeypatch, healthy_from, at):
    plan, time = Plan(hosts=["a", "b", "c"], fault_seconds=8), SimpleNamespace(now=8)

    async def status(*_):
        time.now += 1
        return {"healthy": time.now >= healthy_from}

    clock = SimpleNamespace(now=lambda: time.now, until=AsyncMock())
    site = SimpleNamespace(plan=plan, started=-30, clock=clock, result=status, out=Mock())
    server = SimpleNamespace(name="a", directory=tmp_path / "a", process=Mock())
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    asyncio.run(faults.suffer(site, server, Fault("pause", plan.nodes[0], 8)))

    record = site.out.write.call_args.kwargs
    assert (record["kind"], record.get("at")) == ("fault" if at else "skipped", at)
    assert server.process.send_signal.called == bool(at)


@pytest.mark.parametrize("place", range(3))
def test_a_sickness_strikes_only_the_leader(monkeypatch, place):
    plan = Plan(hosts=["a", "b", "c"], fault_seconds=2)
    nodes = [{"addr": "a:7400", "role": "follower"}, {"addr": "b:7400", "role": "leader"}]
    status = AsyncMock(return_value={"healthy": True, "partitions": [{"nodes": nodes}]})
    clock = SimpleNamespace(now=lambda: 2, until=AsyncMock())
    site = SimpleNamespace(plan=plan, started=-30, clock=clock, result=status, out=Mock())
    server = SimpleNamespace(node=plan.nodes[place], process=Mock())
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    fault = Fault("stutter", plan.nodes[0], 2)
    assert fault.may_strike(server.node)
    asyncio.run(faults.suffer(site, server, fault))

    assert server.process.send_signal.call_count == (8 if place == 1 else 0)
    assert site.out.write.called == (place == 1)
