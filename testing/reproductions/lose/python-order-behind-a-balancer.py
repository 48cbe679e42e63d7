"""A commit that was cancelled must never apply after a later one of the same Python client, also
behind a balancer.

Two partitions of one node each are behind a round-robin TCP balancer. Its first connection stalls
with a commit on it, and delivers that later. With `control` the balancer has only partition 0's
node behind it.
"""

import asyncio
import json
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, call, free_addrs, need, run, spawn, verdict, within
from shardroot import AsyncClient, Commit, Identity

from harness.proxy import Proxy, dial, half_close

addrs = free_addrs(2)
for n, addr in enumerate(addrs):
    spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr)
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
    + "".join(f'[[partition]]\nnodes = ["{it}"]\n' for it in addrs)
)
run("cluster", "init", TMP / "t.toml")
need(
    within(30, lambda: call("cluster", "status", "--addr", addrs[0], "--check").returncode == 0),
    "no cluster",
)

backs = addrs[:1] if "control" in sys.argv else addrs
flows = threading.Event()


def stall(link, chunks):
    for data in chunks:
        if link.number == 0 and b"EARLIER" in data:
            flows.wait()
            yield data
            time.sleep(0.5)  # the packets behind it come a little later
        else:
            yield data


proxy = Proxy(lambda link: dial(backs[link.number % len(backs)]), stall, ending=half_close)


async def main() -> None:
    async with AsyncClient(proxy.addr, partition=0) as client:
        await client.info()
        with suppress(TimeoutError):
            await asyncio.wait_for(
                client.commit(Commit().put(0, "k", "EARLIER"), Identity("app", 1)), 0.3
            )
            need(False, "the first commit was not held up")
        receipt = await client.commit(Commit().put(0, "k", "later"))
        flows.set()
        await asyncio.sleep(1)
        global found, figure
        found = await client.get(0, "k")
        figure = f"the later commit got seq {receipt.seq}, and the key holds {found}"


asyncio.run(main())
verdict(found.value == b"later", figure)
