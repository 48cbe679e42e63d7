"""Measures where a machine's time goes while it is under load."""

import asyncio
import json
import re
from collections import defaultdict
from collections.abc import Hashable, Mapping
from contextlib import suppress
from typing import TypeVar

from . import kernel
from .records import Record
from .server import Server
from .site import Site

Key = TypeVar("Key", bound=Hashable)

COMMIT_STAGES = ("turn", "queue", "order", "write", "record", "sync", "agree")
# A paused node never answers.
SCRAPE_PATIENCE = 0.8
WANTED = re.compile(
    r"^shardroot_(commit_stage_seconds_sum|read_stage_seconds_sum|batch_seconds_total"
    r"|commit_seconds_count|read_seconds_count|batches_total)"
    r'\{[^}]*?(?:stage="(\w+)")?\} (\S+)$',
    re.MULTILINE,
)


def rise(before: Mapping[Key, float], after: Mapping[Key, float]) -> dict[Key, float]:
    """Give how much each count rose. One that fell is of a process that has started again."""
    return {
        key: count - last if count >= (last := before.get(key, 0)) else count
        for key, count in after.items()
    }


def _rounded(counts: Mapping[str, float]) -> Record:
    return {key: round(count, 3) for key, count in counts.items() if count}


async def machine(site: Site, kind: str, start: int, end: int) -> None:
    """Record how the machine spent those seconds, in all and each by itself."""
    # The last is left out, since a program that has ended no longer shows what it used.
    start, end = max(start, int(site.clock.now()) + 1), end - 1
    if start >= end:
        return
    await site.clock.until(start)
    programs, traffic = kernel.programs(), kernel.traffic()
    first = last = kernel.cores()
    percents: dict[str, list[int]] = {"busy": [], "stolen": []}
    for second in range(start, end):
        await site.clock.until(second + 1)
        spent = rise(last, last := kernel.cores())
        for state, series in percents.items():
            series.append(round(100 * spent[state] / (sum(spent.values()) or 1)))
    by_name: dict[str, float] = defaultdict(float)
    for (_, name), seconds in rise(programs, kernel.programs()).items():
        by_name[name.partition("/")[0]] += seconds
    site.out.write(
        kind=kind,
        host=site.host,
        start=start,
        seconds=end - start,
        cores=_rounded(rise(first, last)),
        traffic=_rounded(rise(traffic, kernel.traffic())),
        programs=_rounded({name: it for name, it in by_name.items() if it > (end - start) / 500}),
        **percents,
    )


async def _scrape(server: Server) -> kernel.Counts:
    """Give the node's counts of stages, or none if it does not answer."""
    with suppress(OSError):
        async with asyncio.timeout(SCRAPE_PATIENCE):
            reader, writer = await asyncio.open_connection(*server.metrics)
            try:
                writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
                text = (await reader.read()).decode()
            finally:
                writer.close()
        return {
            f"{name.partition('_')[0]} {stage or 'count'}": float(value)
            for name, stage, value in WANTED.findall(text if text.endswith("# EOF\n") else "")
        }
    return {}


def _threads(server: Server) -> dict[tuple[int, str, str], float]:
    return {
        (thread, name, key): count
        for thread, name, counts in kernel.threads(server.process.pid)
        for key, count in counts.items()
    }


def _slow_commits(log: list[str]) -> list[list[float]]:
    """Give the slow log's commits under load: how many each line stands for, and its stages."""
    lines = []
    for line in log:
        with suppress(json.JSONDecodeError):
            if (entry := json.loads(line)).get("message") == "a slow commit":
                lines.append(entry)
    # A line tells how many were left out after the one before it.
    weights = [1 + line.get("unlogged", 0) for line in lines[1:]] + [1]
    return [
        [weight, *(float(pair.partition("=")[2]) for pair in line["stages"].split())]
        for line, weight in zip(lines, weights, strict=False)
    ]


async def node(site: Site, server: Server) -> None:
    """Record a node's threads, and what its requests waited for. Threads come and go, and so may
    the node, so both are read every second."""
    start = max(0, int(site.clock.now()) + 1)
    if start >= site.plan.duration:
        return
    await site.clock.until(start)
    logged_before = len(server.log.read_text().splitlines())
    last_stages, last_threads = await _scrape(server), _threads(server)
    stages: kernel.Counts = defaultdict(float)
    threads: dict[str, kernel.Counts] = defaultdict(lambda: defaultdict(float))
    # For each second in which it answered commits: that, and each stage's mean in tenths of a ms.
    led = []
    for second in range(start, site.plan.duration):
        await site.clock.until(second + 1)
        for (_, name, key), count in rise(last_threads, last_threads := _threads(server)).items():
            threads[name][key] += count
        scraped = await _scrape(server) or last_stages
        spent = rise(last_stages, last_stages := scraped)
        for key, count in spent.items():
            stages[key] += count
        if messages := spent.get("commit count"):
            means = (spent[f"commit {stage}"] / messages for stage in COMMIT_STAGES)
            led.append([second, *(round(mean * 1e4) for mean in means)])
    site.out.write(
        kind="stages",
        host=site.host,
        partition=server.node.partition,
        seconds=site.plan.duration - start,
        stages=_rounded(stages),
        threads={name: _rounded(counts) for name, counts in threads.items()},
        led=led,
        slow=_slow_commits(server.log.read_text().splitlines()[logged_before:]),
    )
