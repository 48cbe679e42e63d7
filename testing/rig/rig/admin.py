"""The operator's part: creates and watches the cluster, changes its machines and moves groups."""

import asyncio
import re

from . import check
from .plan import WITNESSES_START, Move, Replacement
from .records import Record
from .site import Site


async def run(site: Site) -> None:
    """Do all of that, and check at the end that every partition is whole again."""
    plan = site.plan
    if site.started < 0:
        await _create(site)
    await asyncio.gather(
        _watch(site),
        _grow(site),
        *(_move(site, move) for move in plan.moves),
        *(_replace(site, swap) for swap in plan.replacements),
    )
    status = await _status(site)
    for partition in plan.partitions:
        addrs = {node.addr for node in plan.last_nodes if node.partition == partition}
        for broken in check.healed(status, partition, addrs):
            site.broken(partition, broken)
    site.out.write(kind="ended")


async def _create(site: Site) -> None:
    plan, topology = site.plan, site.work / "topology.toml"
    topology.write_text(plan.topology())
    commands = [["init", str(topology), *(["--groups"] if plan.groups else [])]]
    if plan.groups:
        # Only the plan moves groups, and a source has dropped its copy before it must rest.
        commands.append(["auto", "--balance=off", "--linger=0", _seeds(site)])
    if plan.spares:
        commands.append(["auto", f"--replace-after={plan.replace_after}s", _seeds(site)])
        commands.append(["spare", "add", *plan.spares, _seeds(site)])
    for command in commands:
        while site.clock.now() < 0 and not await site.result("cluster", *command):
            await asyncio.sleep(1)
    site.out.write(kind="created", took=site.clock.now() - site.started, until=site.clock.now())


def _seeds(site: Site) -> str:
    return "--addr=" + ",".join(node.addr for node in site.plan.nodes[:3])


async def _status(site: Site) -> Record:
    began = site.clock.now()
    status = await site.result("cluster", "status", _seeds(site))
    if status:
        sick = {it["partition"] for it in status["problems"] if it["severity"] != "warning"}
        sick.discard("catalogue")
        site.out.write(kind="status", at=began, took=site.clock.now() - began, sick=sorted(sick))
    return status


async def _watch(site: Site) -> None:
    gap = max(0.5, len(site.plan.nodes) / 100)
    await site.clock.until(WITNESSES_START)
    while site.clock.now() + gap < site.plan.end:
        status = await _status(site)
        if not site.plan.catalogue and (asks := re.search(r"`cluster confirm (\S+)`", str(status))):
            await site.result("cluster", "confirm", asks[1], _seeds(site))
        await asyncio.sleep(gap)


async def _replace(site: Site, swap: Replacement) -> None:
    if swap.at is None:
        return
    await site.clock.until(swap.at)
    command = ["cluster", "replace", swap.old.addr, swap.new.addr, _seeds(site)]
    while site.clock.now() < site.plan.end:
        if await site.result(*command):
            site.out.write(kind="replaced", took=site.clock.now() - swap.at)
            return
        await asyncio.sleep(1)


async def _move(site: Site, move: Move) -> None:
    """Move a group with one command, and wait until the source has dropped its copy."""
    plan = site.plan
    await site.clock.until(move.at)
    flags = [f"--group={plan.group(move.source, 0)}", f"--to={move.target}", _seeds(site)]
    moved = await site.result("cluster", "move", *flags)
    took = site.clock.now() - move.at
    while moved.get("from") == move.source and site.clock.now() < plan.end:
        ranges = [it async for it in site.lines("ranges", *plan.target(move.source))]
        if ranges and all(it["positions"] != moved["positions"] for it in ranges):
            site.out.write(kind="moved", at=move.at, took=took, until=site.clock.now(), **moved)
            return
        await asyncio.sleep(1)


async def _grow(site: Site) -> None:
    """Give the lone node its copies. The command runs once, since it must work the first time."""
    if (partition := site.plan.growing) is None:
        return
    await site.clock.until(site.plan.grow_at)
    lone, *blank = site.plan.members(partition)
    copies = [f"zone{zone}={node.addr}" for zone, node in enumerate(blank, start=1)]
    if await site.result("cluster", "add-replicas", f"--addr={lone.addr}", *copies):
        site.out.write(kind="grown", partition=partition, took=site.clock.now() - site.plan.grow_at)
