"""The check of "dirty only": a node that gets only empty commits writes nothing.

A rest counts once a checkpoint covers all that the node has, under a steady leader. An election
writes, so a rest with one is measured anew. No other write is excused.
"""

import asyncio
import contextlib

from . import witness
from .check import Broken
from .plan import FIRST_REST, REST
from .records import Record
from .server import Server
from .site import Site

# The last rest may end so long after the plan does: time for an election, and a whole rest more.
OVERTIME = 20
# A leader is steady once so many looks, a second apart, have found it after the first.
STEADY = 3


async def judge(site: Site, server: Server) -> None:
    """Measure a node before the load and at the end. The last rest must come, and be whole."""
    end, node = site.plan.end, server.node
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # Its stop records a death.
        # The load does not wait, so this one is cut short if it begins late.
        if site.started <= FIRST_REST and not await _rest(
            site, server, FIRST_REST, FIRST_REST + REST, shortest=1
        ):
            site.out.write(kind="no first rest", addr=node.addr)
        if site.started > end - REST:
            return  # The report counts that as a gap.
        idling = asyncio.create_task(witness.idle(site, node.partition))
        try:
            if not await _rest(site, server, end - REST, end + OVERTIME, shortest=REST):
                how = f"{node.addr} never rested for {REST} s, checkpointed under one leader"
                site.broken(node.partition, Broken("dirty only", how))
        finally:
            idling.cancel()


async def _rest(site: Site, server: Server, start: int, limit: int, shortest: int) -> bool:
    """Judge the first rest between those times that has no election. Say whether there was one."""
    clock, node = site.clock, server.node
    await clock.until(start - STEADY - 1)
    while fence := await _await_checkpoint(site, server, limit - shortest):
        began, before = clock.now(), server.usage()["written"]
        await clock.until(min(began + REST, limit))
        if not (written := server.usage()["written"] - before):
            return True
        # A status that fails shows no election.
        while not (later := (await _status(site, server)).get("fence")) and clock.now() < limit + 3:
            await clock.until(clock.now() + 0.5)
        if later in (fence, None):
            how = f"{node.addr} wrote {written} bytes from second {began:.0f} on"
            site.broken(node.partition, Broken("dirty only", how))
            return True
        site.out.write(kind="rest repeated", addr=node.addr, at=began)
    return False


async def _await_checkpoint(site: Site, server: Server, limit: int) -> str | None:
    """Give a steady leader's fence, once two looks a second apart find the node checkpointed.

    A new leader's first entry has no seq, so a node that has yet to save it shows no lag and
    nothing to replay. Only an earlier look at the fence tells of that election.
    """
    fences, covered = [], []
    while (asked := site.clock.now()) < limit:
        status = await _status(site, server)
        own = [it for it in status.get("nodes", []) if it["addr"] == server.node.addr]
        covered.append(bool(own) and (own[0]["lag"], own[0].get("replay_bytes")) == (0, 0))
        fences.append(fence := status.get("fence"))
        await site.clock.until(asked + 1)
        is_steady = fence and fences[-STEADY - 1 :] == [fence] * (STEADY + 1)
        if is_steady and all(covered[-2:]) and site.clock.now() <= limit:
            return str(fence)
    return None


async def _status(site: Site, server: Server) -> Record:
    node = server.node
    return await site.result("status", f"--addr={node.addr}", f"--partition={node.partition}")
