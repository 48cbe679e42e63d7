"""A slow client that records all that it sends and gets, beside the load.

Each of its commits writes a token to two shards and counts it in a third, so a lost, torn or
repeated commit shows in any read of the three. It also sends retries, and commits that must
conflict. In a pool it writes to three lanes of one of the load's groups.
"""

import asyncio
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from . import records
from .plan import FIRST_REST, REST, WITNESSES_START
from .records import Record, Recorder
from .site import Site

GAP = 0.1


@dataclass(frozen=True)
class Ledger:
    """The keys of one run of a witness. With no `shards` they are in a group's lanes."""

    name: str
    shards: int

    def _places(self) -> list[Record]:
        if self.shards:
            return [{"shard": shard} for shard in (0, self.shards - 1, self.shards // 2)]
        return [{"lane": lane} for lane in ("first", "second", "counter")]

    def commit(self, n: int) -> Record:
        """Give commit number `n`, which must conflict if `n` is a multiple of 7."""
        first, second, counter = self._places()
        ops = [
            {"op": "append", **first, "prefix": f"{self.name}/a/", "value": str(n)},
            {"op": "append", **second, "prefix": f"{self.name}/b/", "value": str(n)},
            {"op": "add", **counter, "key": f"{self.name}/count", "by": 1},
        ]
        never = [{**first, "key": f"{self.name}/never", "absent": False}] if n % 7 == 0 else []
        return {"id": {"client": self.name, "n": n}, "if": never, "ops": ops}

    def read(self, limit: int) -> Record:
        """Give a read of the latest tokens and the count, at one root."""
        first, second, counter = self._places()
        latest = {"reverse": True, "limit": limit}
        return {
            "reads": [
                {"scan": {**first, "prefix": f"{self.name}/a/", **latest}},
                {"scan": {**second, "prefix": f"{self.name}/b/", **latest}},
                {"get": {**counter, "key": f"{self.name}/count"}},
            ]
        }


def history_path(site: Site, partition: int) -> Path:
    """Give the file with all that this machine's witnesses of `partition` sent and got."""
    return site.work / f"{partition}.witnessed"


def _target(site: Site, partition: int) -> list[str]:
    plan = site.plan
    if not plan.groups:
        return plan.target(partition)
    # A loader's witness is in the group that may move. One that times an observer must stay.
    group = plan.group(partition, 0 if site.host in plan.loaders else 1)
    return [plan.seeds(partition), f"--group={group}"]


async def _born(site: Site, partition: int) -> str:
    """Give the `born` for a commit with a condition, or one that is refused if no node answers."""
    command, field = ("locate", "born") if site.plan.groups else ("status", "fence")
    lines = [line async for line in site.lines(command, *_target(site, partition))]
    return next((line[field] for line in lines if line.get(field)), "0")


def _requests(site: Site, ledger: Ledger) -> Iterator[Record]:
    n = 0
    while (now := site.clock.now()) < site.plan.end:
        # A node's last checkpoint takes the 4 s before the first rest.
        if FIRST_REST - 4 < now < FIRST_REST + REST + 1 or now >= site.plan.duration:
            yield {"ops": []}
            continue
        n += 1
        yield ledger.commit(n)
        if n % 3 == 0:
            yield ledger.read(3)
        if n % 10 == 0:
            yield ledger.commit(n - 9)


async def run(site: Site, partition: int) -> None:
    """Send requests one at a time until the end, and then read every ledger whole."""
    path = history_path(site, partition)
    log = Recorder(path)
    earlier = sorted({record["ledger"] for record in records.read(path)})
    ledgers = [
        Ledger(name, 0 if site.plan.groups else site.plan.shards)
        for name in (*earlier, f"witness-{site.host}-{time.monotonic_ns()}")
    ]
    apply = [site.binary, "apply", *_target(site, partition)]
    pipe = asyncio.subprocess.PIPE
    process, has_saved = None, False

    async def ask(ledger: Ledger, request: Record, *, final: bool = False) -> None:
        nonlocal process, has_saved
        if process is None or process.stdout is None or process.stdout.at_eof():
            process = await asyncio.create_subprocess_exec(
                *apply, stdin=pipe, stdout=pipe, limit=1 << 26
            )
        assert process.stdin and process.stdout
        log.write(ledger=ledger.name, at=site.clock.now(), sent=request, final=final)
        process.stdin.write(json.dumps(request).encode() + b"\n")
        line = await process.stdout.readline()
        result: Record = json.loads(line) if line else {"error": "unknown"}
        # Who answered is no part of a receipt: after a move, another partition answers a retry.
        answerer = result.pop("partition", partition)
        log.write(ledger=ledger.name, at=site.clock.now(), got=result)
        if "root_seq" in result:
            if not has_saved:
                has_saved = True
                site.out.write(kind="first saved", partition=partition, at=site.clock.now())
            site.sample("returned", answerer, result["root_seq"], result["root"])

    await site.clock.until(WITNESSES_START)
    births: dict[int, str] = {}
    for request in _requests(site, ledgers[-1]):
        if request.get("if"):
            if (n := request["id"]["n"]) not in births:
                births[n] = await _born(site, partition)
            request["id"]["born"] = births[n]
        await ask(ledgers[-1], request)
        await asyncio.sleep(GAP)
    for ledger in ledgers:
        await ask(ledger, ledger.read(1_000_000), final=True)
    if process and process.stdin:
        process.stdin.close()
        await process.wait()


async def idle(site: Site, partition: int) -> None:
    """Go on with empty commits after the witnesses have ended, until cancelled."""
    await site.clock.until(site.plan.end)
    apply, pipe = [site.binary, "apply", *_target(site, partition)], asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*apply, stdin=pipe, stdout=pipe)
    assert process.stdin and process.stdout
    try:
        while True:
            process.stdin.write(b'{"ops": []}\n')
            await process.stdout.readline()
            await asyncio.sleep(GAP)
    finally:
        process.stdin.close()
        await process.wait()
