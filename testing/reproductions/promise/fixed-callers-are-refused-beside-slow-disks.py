""" "A caller that keeps a fixed number of requests in flight [does] not count as overload" (Q148, clients.md).

100 tasks share a client, and each waits for its small commit before it sends the next, to one of many groups. Both
partitions' syncs take 2.2 s. None may be refused. With `control` they take 1 s.
"""

import asyncio
import random
import sys
import time

from pools import Pool

from rig import verdict
from shardroot import AsyncClient, Commit, Refused

delay = "1s" if "control" in sys.argv else "2200ms"
pool = Pool().form()
pool.kill(0, 1)
pool.flags = ("--fsync-delay", delay)
pool.start(0, 1)
saved, refused = [], []


async def caller(client, until):
    while time.monotonic() < until:
        began = time.monotonic()
        try:
            await client.group(f"g{random.randrange(1000)}").commit(Commit().put("", "k", "v"))
            saved.append(time.monotonic() - began)
        except Refused as error:
            refused.append(error)
            await asyncio.sleep(0.5)


async def main():
    client = AsyncClient(pool.at[1], timeout=90)
    for n in range(8):
        await client.group(f"g{n}").get("", "k")
    until = time.monotonic() + 60
    await asyncio.gather(*(caller(client, until) for _ in range(100)))


asyncio.run(main())
verdict(
    not refused,
    f"{len(saved)} commits were saved, in {sorted(saved)[len(saved) // 2]:.1f} s each, and {len(refused)} refused: {refused[:1]}",
)
