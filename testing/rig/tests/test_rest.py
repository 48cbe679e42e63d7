"""A node that writes while it should rest is excused only by an election or a late checkpoint."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rig import machine
from rig.plan import Plan


def rests(*looks):
    """Count the rests excused and broken, if a node writes in each. `looks` has three for each."""
    plan = Plan(hosts=["a", "b", "c"])
    node = plan.nodes[0]
    statuses = [
        {"fence": fence, "nodes": [{"addr": node.addr, "lag": 0, "replay_bytes": replay}]}
        for fence, replay in looks
    ]
    site = SimpleNamespace(plan=plan, out=Mock(), broken=Mock(), clock=AsyncMock())
    site.started = -30 if len(looks) > 3 else 0
    site.result = AsyncMock(side_effect=statuses)
    usages = [{"cpu_s": 0, "resident": 0, "sockets": 0, "written": n} for n in range(4)]
    asyncio.run(machine._rest(site, SimpleNamespace(node=node, usage=Mock(side_effect=usages))))
    kinds = [call.kwargs["kind"] for call in site.out.write.call_args_list]
    return kinds.count("excused"), site.broken.call_count


OLD, NEW, LATE = ("1", 0), ("2", 0), ("1", 4096)


@pytest.mark.parametrize(
    ("looks", "excused", "broken"),
    [
        ([OLD, OLD, OLD], 0, 1),
        ([LATE, OLD, OLD], 0, 1),
        ([(None, 0), OLD, OLD], 0, 1),
        ([OLD, LATE, OLD], 1, 0),
        ([OLD, OLD, NEW], 1, 0),
        ([OLD, NEW, NEW], 1, 0),
        ([OLD, NEW, NEW] * 2, 1, 1),
    ],
)
def test_only_one_rest_is_excused_and_only_for_a_cause(looks, excused, broken):
    assert rests(*looks) == (excused, broken)
