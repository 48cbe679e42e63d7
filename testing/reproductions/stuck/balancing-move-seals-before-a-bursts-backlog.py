"""The cluster "cancels a move of its own that would take over about 5 s" while sealed (pool.md, 1163).

The controller gives half of an empty pool to a new partition with a slow disk. A caller uploads 80 MB
just as that move follows its source. With `control` the upload comes after the move.
"""

import hashlib
import itertools
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import TMP, call, free_addrs, need, run, spawn, verdict, within
from shardroot import Client, Commit


def incoming() -> list[str]:
    return [it["positions"] for it in run("ranges", *pool.at) if it["state"] == "incoming"]


def is_moving(name: str) -> bool:
    return first <= hashlib.sha256(name.encode()).hexdigest()[:12] <= last


def upload(_: int) -> None:
    client.group(group).commit(Commit().put("", "file", value))
    time.sleep(0.01)


pool, (new,), value = Pool(partitions=1).form(), free_addrs(1), os.urandom(200_000)
where = "--cluster", pool.name, "--dir", TMP / "new", "--listen", new
spawn("serve", *where, "--memory", "32MiB", "--fsync-delay", "100ms")
run("cluster", "add-partition", *pool.at, "--groups", f"x={new}")
client = Client(pool.at[1], timeout=120)
run("cluster", "auto", *pool.at, "--balance", "on")
need(within(60, incoming, 0), "nothing moves")
first, last = incoming()[0].split("-")
group = next(filter(is_moving, (f"g{n}" for n in itertools.count())))
run("put", *pool.at, "--group", group, "k", "v")
time.sleep(5 if "control" in sys.argv else 0.6)
uploads, longest, failures = ThreadPoolExecutor(4).map(upload, range(400)), 0.0, []
while incoming():
    began, read = time.time(), call("get", *pool.at, "--group", group, "k")
    longest = max(longest, time.time() - began)
    failures += [read.stdout + read.stderr] * bool(read.returncode)
list(uploads)
verdict(longest < 15, f"a read waited {longest:.1f} s. Failed reads: {failures}")
