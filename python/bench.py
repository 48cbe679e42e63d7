"""Times one process that sends chat messages from many tasks: `bench.py ADDRS [TASKS]`."""

import asyncio
import itertools
import json
import secrets
import sys
import time

from shardroot import AsyncClient, Commit

SECONDS = 10


async def main(addrs: str, tasks: int) -> None:
    """Print the rate and the waits, after checking that every message was counted once."""
    run, numbers, waits = secrets.token_hex(4), itertools.count(), list[float]()
    async with AsyncClient(addrs) as client:
        shards = (await client.info()).shards
        started, cpu = time.monotonic(), time.process_time()

        async def send(chat: int) -> None:
            shard, sent = chat % shards, 0
            while (now := time.monotonic()) < started + SECONDS:
                marker = f"{run}/id/{next(numbers)}"
                commit = Commit().if_absent(shard, marker).put(shard, marker, "")
                commit.append(shard, f"{run}/c/{chat}/m/", "x" * 250)
                await client.commit(commit.add((shard + 1) % shards, f"{run}/unread/{chat}", 1))
                waits.append(time.monotonic() - now)
                sent += 1
            unread = await client.get((shard + 1) % shards, f"{run}/unread/{chat}")
            assert unread and int(unread.value) == sent

        await asyncio.gather(*map(send, range(tasks)))
    waits.sort()
    figures = {
        "sends_per_s": len(waits) / SECONDS,
        "cpu_us_per_send": (time.process_time() - cpu) / len(waits) * 1e6,
        "p50_ms": waits[len(waits) // 2] * 1e3,
        "p99_ms": waits[len(waits) * 99 // 100] * 1e3,
    }
    print(json.dumps({name: round(value, 1) for name, value in figures.items()}))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 500))
