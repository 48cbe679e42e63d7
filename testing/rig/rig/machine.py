"""One machine's part of a run: its nodes, their observers, witnesses, load and faults.

If the machine loses power, or is replaced under its name, run the same command again. It goes on
where the plan is.
"""

import asyncio
import contextlib
import os
import statistics
import time
from dataclasses import asdict
from itertools import chain
from pathlib import Path

from . import admin, check, clock, faults, floor, load, meter, records, rest, witness
from .plan import FIRST_REST, REST, Plan
from .records import Recorder
from .server import Server
from .site import Site

# Nodes stay up this long after the end, for a late rest and the slowest witness's last read.
LINGER = rest.OVERTIME + 2


async def run(plan: Plan, host: str, binary: str, data: Path, work: Path, out: Path) -> None:
    """Do everything, and stop."""
    for folder in (data, work, out):
        folder.mkdir(parents=True, exist_ok=True)
    if "tight-disk" in plan.faults and data.stat().st_dev == work.stat().st_dev:
        raise SystemExit("tight-disk fills the disk of --data, so --work must be on another")
    agreed = await clock.agree(plan, host)
    recorder = Recorder(out / f"{host}.jsonl")
    site = Site(plan, host, agreed, agreed.now(), binary, data, work, recorder)
    told = host == plan.admin and asdict(plan)
    recorder.write(kind="start", host=host, cores=os.cpu_count(), at=site.started, plan=told)

    servers = {node: Server(site, node) for node in plan.nodes_on(host)}
    catalogue = [Server(site, node) for node in plan.catalogue_nodes if node.host == host]
    for server in [*servers.values(), *catalogue]:
        await server.start()
    # What a witness was told would be lost with its machine, and then look like a phantom.
    witnessed = set() if host in plan.lost and site.started < 0 else plan.witnessed(host)
    endless = [clock.tell(plan, host, agreed), _note_jumps(site)]
    endless += [_observe(site, server) for server in servers.values()]
    async with asyncio.TaskGroup() as group:
        watching = [group.create_task(each) for each in endless]
        await asyncio.gather(
            agreed.until(plan.end),
            *([admin.run(site)] if host == plan.admin else []),
            *(witness.run(site, partition) for partition in witnessed),
            *(load.send(site, partition, rate) for partition, rate in plan.loads(host).items()),
            _time_trips(site),
            meter.machine(site, "spent", 0, plan.duration),
            *(meter.node(site, server) for server in servers.values()),
            *(_weigh(site, server) for server in servers.values()),
            *(rest.judge(site, server) for server in servers.values()),
            *(
                faults.suffer(site, server, fault)
                for fault in plan.schedule()
                for server in servers.values()
                if fault.may_strike(server.node)
            ),
        )
        for task in watching:
            task.cancel()
    for partition in witnessed:
        _judge(site, partition, [s for s in servers.values() if s.node.partition == partition])
    await agreed.until(plan.end + LINGER)
    await asyncio.gather(*(server.stop() for server in [*servers.values(), *catalogue]))
    if plan.floor:
        await floor.run(site, plan.end + LINGER)


async def _note_jumps(site: Site) -> None:
    """Record how the wall clock stands, so that the report can say what skew there was."""
    last = 0.0
    while True:
        if abs((offset := site.clock.wall_offset()) - last) > 0.5:
            site.out.write(kind="clock", host=site.host, at=site.clock.now(), offset=offset)
            last = offset
        await asyncio.sleep(0.5)


async def _time_trips(site: Site) -> None:
    """Record the round trip to a neighbour, before the load can lengthen it."""
    plan = site.plan
    if site.started < FIRST_REST:
        await site.clock.until(FIRST_REST)
        neighbour = plan.machines[plan.machines.index(site.host) - 1]
        if trips := await clock.round_trips(plan, neighbour):
            site.out.write(kind="trip", host=site.host, ms=statistics.median(trips))


async def _weigh(site: Site, server: Server) -> None:
    """Record what a node uses while it gets only empty commits: before the load, and at the end."""
    for kind, start in (("quiet", FIRST_REST), ("settled", site.plan.end - REST)):
        if site.started > start:
            continue
        try:
            await site.clock.until(start)
            before = server.usage()
            await site.clock.until(start + REST)
            after = server.usage()
        except (FileNotFoundError, ProcessLookupError):
            return  # It died, which its stop records.
        cpu = (after["cpu_s"] - before["cpu_s"]) / REST
        figures = {"cpu": cpu, "resident": after["resident"], "sockets": after["sockets"]}
        site.out.write(kind=kind, addr=server.node.addr, **figures)


async def _observe(site: Site, server: Server) -> None:
    """Follow a node's directory with one observer, once there is a store to follow."""
    while True:
        log = Recorder(site.work / f"{server.name}.{time.monotonic_ns()}.observed")
        stamps, last = clock.Stamps(site.clock.wall_offset()), None
        follow = site.lines("observe", "--follow", f"--dir={server.directory}")
        async with contextlib.aclosing(follow) as lines:
            async for line in lines:
                at = stamps.convert(line["at"], site.clock.wall_offset(), site.clock.now())
                log.write(**line | {"at": round(at, 3)})
                if line["seq"] != last:
                    partition, last = server.node.partition, line["seq"]
                    site.sample("shown", partition, last, line["root"], at=round(at, 1))
        await asyncio.sleep(1)


def _judge(site: Site, partition: int, servers: list[Server]) -> None:
    """Check the histories here, since they are too large to gather."""
    history = records.read(witness.history_path(site, partition))
    found = list(check.ledgers(history))
    # For each second of the load: the observers' lines that said stale, and all of them.
    stale = [[0, 0] for _ in range(site.plan.duration)]
    for server in servers:
        observers = [records.read(path) for path in site.work.glob(f"{server.name}.*.observed")]
        found += check.fresh_at_end([*chain(*observers)], site.plan.end - 2)
        for lines in observers:
            found += check.observer(lines, history)
            for line in (line for line in lines if 0 <= line["at"] < len(stale)):
                stale[int(line["at"])][0] += line["stale"]
                stale[int(line["at"])][1] += 1
    site.out.write(kind="judged", partition=partition, requests=len(history) // 2, stale=stale)
    for broken in found[:5]:
        site.broken(partition, broken)
