"""An `AsyncClient`'s feed "goes on, also after a wait for it was cancelled".

Its node is a round trip of 80 ms away. The program waits 100 ms at a time, so that it can do other work,
and must get a commit within 20 s. With `control` it waits 2 s at a time.
"""

import asyncio
import sys
import time
from contextlib import suppress

from rig import TMP, free_addrs, run, spawn, topology, verdict
from shardroot import AsyncClient, Commit

from harness.proxy import Proxy, delay

WAIT = 2 if "control" in sys.argv else 0.1
near, *catalogue = free_addrs(4)
far = Proxy(near, delay(0.04), delay(0.04), no_delay=True).addr
for n, (addr, name) in enumerate([(near, far), *zip(catalogue, catalogue, strict=True)]):
    spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        addr,
        "--advertise",
        name,
        "--memory",
        "32MiB",
    )
settings = dict(cluster="c", replicas=1, shards=32, catalogue=catalogue)
(TMP / "topology.toml").write_text(topology({"z": [far]}, **settings))
run("cluster", "init", TMP / "topology.toml", "--groups")


async def poll():
    acme = AsyncClient(far).group("acme")
    cursor = (await anext(acme.follow())).cursor
    await acme.commit(Commit().append("c", "m/", "hi"))
    feed, until, waits = acme.follow(cursor), time.monotonic() + 20, 0
    while time.monotonic() < until:
        waits += 1
        with suppress(TimeoutError):
            if (await asyncio.wait_for(anext(feed), WAIT)).events:
                return True, f"the commit came in wait {waits}"
    return False, f"{waits} waits of {WAIT} s gave no commit"


verdict(*asyncio.run(poll()))
