"""Times letters and the feed of a pool: `bench_groups.py ADDRS`."""

import asyncio
import json
import secrets
import sys
import time

from shardroot import AsyncClient, Commit

SECONDS = 5
# Senders, the tasks of each, and a letter's bytes.
SHAPES = [(1, 1, 250), (1, 5, 250), (200, 1, 250), (4, 1, 250_000)]


async def measure(client: AsyncClient, senders: int, tasks: int, size: int) -> dict[str, float]:
    """Send letters to one group, follow them there, and check that each came once."""
    run, value = secrets.token_hex(4), secrets.token_bytes(size)
    receiver, sent, waits = client.group(run), dict[bytes, float](), list[float]()
    feed = receiver.follow(None)
    start, began = (await anext(feed)).cursor, time.monotonic()

    async def send(sender: int) -> None:
        group = client.group(f"{run}-{sender}")
        while (now := time.monotonic()) < began + SECONDS:
            key = secrets.token_bytes(8)
            sent[key] = now
            await group.commit(Commit().send(run, Commit().put("", key, value)))

    sending = asyncio.gather(*map(send, [*range(senders)] * tasks))
    async for batch in feed:
        now = time.monotonic()
        waits += [now - sent.pop(op.key) for event in batch.events for _, op in event.ops]
        if not sent and now >= began + SECONDS:
            break
    await sending
    arrived, left = time.monotonic(), len(waits)
    async for batch in receiver.follow(start):
        left -= sum(len(event.ops) for event in batch.events)
        if left == 0:
            break
    waits.sort()
    return {
        "letters_per_s": len(waits) / (arrived - began),
        "p50_ms": waits[len(waits) // 2] * 1e3,
        "p99_ms": waits[len(waits) * 99 // 100] * 1e3,
        "replayed_per_s": len(waits) / (time.monotonic() - arrived),
    }


async def main(addrs: str) -> None:
    """Print a line for each shape of traffic."""
    async with AsyncClient(addrs) as client:
        for shape in SHAPES:
            figures = await measure(client, *shape)
            print(
                shape, json.dumps({name: round(it, 1) for name, it in figures.items()}), flush=True
            )


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
