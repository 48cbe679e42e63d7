"""Commits that end in a conflict save nothing, so they should leave a node within its memory
budget.

Each of these names one binary key of the largest size. It needs the Python client.
"""

import asyncio
from contextlib import suppress

import shardroot
from rig import TMP, memory_mib, serve, verdict, within

node, addr = serve(TMP / "store", "--shards", 8, "--memory", "64MiB")


async def main() -> None:
    async def send() -> None:
        for _ in range(350):
            with suppress(shardroot.Conflict):
                await client.commit(
                    shardroot.Commit().if_present(1, b"\xfe" * 4096).put(1, "k", "v")
                )

    async with shardroot.AsyncClient(addr) as client:
        await asyncio.gather(*(send() for _ in range(100)))


asyncio.run(main())


def resident():
    return memory_mib(node.pid, "VmRSS")


verdict(
    within(15, lambda: resident() < 192),
    f"after 35,000 conflicts an empty, idle node on --memory 64MiB holds {resident()} MiB",
)
