"""An `AsyncClient` should answer a burst of gets in about the time that they take in smaller bursts.

50,000 gets are started at once on a healthy node. With `control` they go 500 at a time.
"""

import asyncio
import sys
import time

import shardroot
from rig import TMP, run, serve, verdict

COUNT = 50_000
AT_ONCE = 500 if sys.argv[1:] == ["control"] else COUNT
_, addr = serve(TMP / "store", "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "k", "v")


async def failures():
    failed = 0
    async with shardroot.AsyncClient(addr) as client:
        await client.get(1, "k")
        for _ in range(COUNT // AT_ONCE):
            gets = [client.get(1, "k") for _ in range(AT_ONCE)]
            answers = await asyncio.gather(*gets, return_exceptions=True)
            failed += sum(isinstance(answer, shardroot.Unavailable) for answer in answers)
    return failed


began = time.monotonic()
failed = asyncio.run(failures())
verdict(not failed, f"{failed} of {COUNT} gets failed, in {time.monotonic() - began:.0f} s")
