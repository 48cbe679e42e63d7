"""A read that the link can carry in 5 s should be answered within Python's timeout of 30 s. The
link has 2 Mbit/s and a queue of 50 ms, and the answer is one page of a scan, 1 MiB. `shardroot
scan` gets it.

It needs root and iproute2, and runs in a network namespace of its own. With `control` the link has
50 Mbit/s.
"""

import sys

from isolation import isolate

isolate(network=True)
import time

import shardroot
from rig import TMP, lines, need, put, run, serve, system, verdict

system("ip", "link", "set", "lo", "up", "mtu", 1500)
_, addr = serve(TMP / "store", "--shards", 8)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(0, f"m/{n:04}", "x" * 1000)]} for n in range(1000)),
)
system(
    "tc",
    "qdisc",
    "add",
    "dev",
    "lo",
    "root",
    "tbf",
    "rate",
    "50mbit" if sys.argv[1:] == ["control"] else "2mbit",
    "burst",
    "32k",
    "latency",
    "50ms",
)

began = time.monotonic()
need(
    len(run("scan", "--addr", addr, "--shard", 0, "--limit", 1000)[0]["entries"]) == 1000,
    "the command's scan was short",
)
rust = time.monotonic() - began
need(rust < 25, f"the command took {rust:.0f} s")
began = time.monotonic()
try:
    outcome = len(shardroot.Client(addr).scan(shardroot.Scan(0, limit=1000)).entries)
except shardroot.Error as error:
    outcome = repr(error)
verdict(
    outcome == 1000,
    f"`scan` took {rust:.1f} s; Python's ended after {time.monotonic() - began:.1f} s with {outcome}",
)
