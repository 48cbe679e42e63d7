"""A service starts a `mirror` of a chat while its client sheds reads, since its link is slow for a few seconds. A mirror
"waits through outages" (Q51), and other reads of that client are retried until their timeout. It must not end at once.
With `control` the link is not slow.
"""

import isolation

isolation.isolate(network=True)

import asyncio
import os
import sys
import time

from pools import Pool

from rig import system, verdict
from shardroot import AsyncClient, Commit, Error

system("ip", "link", "set", "lo", "up", "mtu", 1500)
pool = Pool(partitions=1).form()


async def mirror(group):
    began = time.monotonic()
    try:
        async for batch in group.mirror(lanes=["c"]):
            if batch.caught_up:
                return None
    except Error as error:
        return f"{error!r} after {time.monotonic() - began:.2f} s"


async def main():
    acme, reads, mirrors = AsyncClient(pool.at[1]).group("acme"), [], []
    await acme.commit(Commit().put("files", "k", os.urandom(20_000)).put("c", "m/1", "hi"))
    if "control" not in sys.argv:
        system("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb", "default", "1")
        system(
            "tc",
            "class",
            "add",
            "dev",
            "lo",
            "parent",
            "1:",
            "classid",
            "1:1",
            "htb",
            "rate",
            "8mbit",
        )
    for n in range(60):
        reads += [asyncio.create_task(acme.get("files", "k")) for _ in range(10)]
        if n % 5 == 0:
            mirrors.append(asyncio.create_task(mirror(acme)))
        await asyncio.sleep(0.1)
    failed = [
        it for it in await asyncio.gather(*reads, return_exceptions=True) if isinstance(it, Error)
    ]
    ended = [it for it in await asyncio.gather(*mirrors) if it]
    return (
        not ended,
        f"{len(failed)} of 600 gets fail, and {len(ended)} of {len(mirrors)} mirrors end: {ended[:1]}",
    )


verdict(*asyncio.run(main()))
