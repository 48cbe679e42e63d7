"""A slow client that records all that it sends and gets, beside the load.

Each of its commits writes a token to two shards and counts it in a third, so a lost, torn or
repeated commit shows in any read of the three. It also sends retries, and commits that must
conflict.
"""

import asyncio
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass

from .plan import QUIET, WITNESS_LEAD, Plan
from .records import Record, Recorder

GAP = 0.1


@dataclass(frozen=True)
class Ledger:
    """The keys of one run of a witness."""

    name: str
    shards: int

    def commit(self, n: int) -> Record:
        """Give commit number `n`, which must conflict if `n` is a multiple of 7."""
        ops = [
            {"op": "append", "shard": 0, "prefix": f"{self.name}/a/", "value": str(n)},
            {
                "op": "append",
                "shard": self.shards - 1,
                "prefix": f"{self.name}/b/",
                "value": str(n),
            },
            {"op": "add", "shard": self.shards // 2, "key": f"{self.name}/count", "by": 1},
        ]
        never = [{"shard": 0, "key": f"{self.name}/never", "absent": False}] if n % 7 == 0 else []
        return {"id": {"client": self.name, "n": n}, "if": never, "ops": ops}

    def read(self, limit: int) -> Record:
        """Give a read of the latest tokens and the count, at one root."""
        latest = {"reverse": True, "limit": limit}
        return {
            "reads": [
                {"scan": {"shard": 0, "prefix": f"{self.name}/a/", **latest}},
                {"scan": {"shard": self.shards - 1, "prefix": f"{self.name}/b/", **latest}},
                {"get": {"shard": self.shards // 2, "key": f"{self.name}/count"}},
            ]
        }


def _requests(plan: Plan, ledger: Ledger) -> Iterator[Record]:
    n = 0
    while (now := time.time()) < plan.end_at:
        if QUIET[0] + 4 > plan.start_at - now > QUIET[1] - 1:
            yield {"ops": []}
            continue
        n += 1
        yield ledger.commit(n)
        if n % 3 == 0:
            yield ledger.read(3)
        if n % 10 == 0:
            yield ledger.commit(n - 9)


async def run(
    plan: Plan, apply: list[str], ledger: Ledger, earlier: list[Ledger], log: Recorder
) -> None:
    """Send requests one at a time until the load ends, and then read every ledger whole."""
    await asyncio.sleep(plan.start_at - WITNESS_LEAD - time.time())
    pipe = asyncio.subprocess.PIPE
    process = None

    async def ask(name: str, request: Record, *, final: bool = False) -> Record:
        nonlocal process
        if process is None or process.stdout is None or process.stdout.at_eof():
            process = await asyncio.create_subprocess_exec(
                *apply, stdin=pipe, stdout=pipe, limit=1 << 26
            )
        assert process.stdin and process.stdout
        log.write(ledger=name, at=time.time(), sent=request, final=final)
        process.stdin.write(json.dumps(request).encode() + b"\n")
        line = await process.stdout.readline()
        result: Record = json.loads(line) if line else {"error": "unknown"}
        log.write(ledger=name, at=time.time(), got=result)
        return result

    for request in _requests(plan, ledger):
        await ask(ledger.name, request)
        await asyncio.sleep(GAP)
    for each in [*earlier, ledger]:
        await ask(each.name, each.read(1_000_000), final=True)
    if process and process.stdin:
        process.stdin.close()
        await process.wait()
