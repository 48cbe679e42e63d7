"""Runs `shardroot-floor` where the nodes and their load ran, to measure the machines themselves."""

import asyncio
import contextlib
import shlex
from dataclasses import replace

from . import meter
from .plan import WARMUP, Node, listen_host
from .site import Site

# The seconds for the nodes to stop and the copies to start, and for the last answers.
SET_UP = 6
GRACE = 10
# A copy listens this many ports above its node, whose peers may still be dialling.
PORTS = 2000


def _beside(node: Node) -> Node:
    return replace(node, port=node.port + PORTS)


def _copies(site: Site, partition: int) -> list[Node]:
    """Give the leader first. Leaders take the zones in turn, as the product's do."""
    nodes = [_beside(it) for it in site.plan.last_nodes if it.partition == partition]
    first = partition % len(nodes)
    return nodes[first:] + nodes[:first]


async def _copy(site: Site, node: Node) -> None:
    leader, *followers = _copies(site, node.partition)
    flags = [
        f"--listen={listen_host(node.host)}:{node.port}",
        f"--file={site.data / f'floor-{node.port}'}",
        *(f"--followers={it.addr}" for it in followers if node == leader),
        *(it for it in shlex.split(site.plan.serve) if it.startswith("--fsync-delay=")),
    ]
    async for _ in site.lines("copy", *flags, program=site.plan.floor):
        pass


async def _load(site: Site, partition: int, rate: float, start: int) -> None:
    await site.clock.until(start - WARMUP)
    flags = [
        f"--addr={_copies(site, partition)[0].addr}",
        f"--rate={round(rate)}",
        f"--warmup={WARMUP}s",
        f"--duration={site.plan.floor_seconds}s",
    ]
    async for line in site.lines("load", *flags, program=site.plan.floor):
        site.out.write(kind="floor", partition=partition, **line)


async def run(site: Site, stopped: int) -> None:
    """Run this machine's part, from the second at which the nodes were `stopped`."""
    plan, start = site.plan, stopped + SET_UP + WARMUP
    end = start + plan.floor_seconds
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(end + GRACE - site.clock.now()):
            await asyncio.gather(
                *(_copy(site, _beside(it)) for it in plan.last_nodes if it.host == site.host),
                *(_load(site, *load, start) for load in plan.loads(site.host).items()),
                meter.machine(site, "floor spent", start, end),
            )
