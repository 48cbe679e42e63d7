"""Feeds are "cheap enough to have one for each conversation", and a mirror is a feed.

A service with Linux's usual limit of 1,024 descriptors starts a mirror for each of 8,000 small chats on
one client, and meanwhile opens a file now and then. With `control` they are feeds with no snapshot.
"""

import asyncio
import os
import resource
import sys
from collections import Counter

from pools import Pool

from rig import verdict
from shardroot import AsyncClient, Client, Commit, Error

CHATS = 8000
pool, commit, ends = Pool(partitions=1, replicas=3).form(), Commit(), Counter()
for chat in range(CHATS):
    for number in range(5):
        commit.put(f"c/{chat}", f"m/{number}", "x" * 100)
Client(pool.at[1]).group("acme").commit(commit)
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))


async def main():
    async def start(chat):
        feed = acme.follow if "control" in sys.argv else acme.mirror
        try:
            async for batch in feed(lanes=[f"c/{chat}"]):
                if batch.caught_up:
                    return
        except Error as error:
            ends["descriptors" if "open files" in str(error) else "other"] += 1

    async def open_files():
        while await asyncio.sleep(0.02, True):
            try:
                os.close(os.open(os.devnull, os.O_RDONLY))
            except OSError:
                ends["open"] += 1

    async with AsyncClient(pool.at[1]) as client:
        acme, opener = client.group("acme"), asyncio.create_task(open_files())
        await asyncio.gather(*map(start, range(CHATS)))
        opener.cancel()


asyncio.run(main())
figure = f"{ends['descriptors']} feeds failed for want of descriptors and {ends['other']} otherwise"
verdict(not ends, f"{figure}, and the service's own `open` failed {ends['open']} times")
