"""With `timeout=150`, Python must get an answer that the link carries in 36 s: 8 MB at 1.9 Mbit/s.

With `control` it has 4 MB. It needs root and iproute2, and runs in a network namespace of its own.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import time

import shardroot
from rig import TMP, serve, system, verdict

system("ip", "link", "set", "lo", "up", "mtu", 1500)
_, addr = serve(TMP / "store", "--shards", 8)
value = os.urandom(4_000_000 if "control" in sys.argv else 8_000_000)
shardroot.Client(addr).commit(shardroot.Commit().put(0, "k", value))
system(
    "tc",
    "qdisc",
    "add",
    "dev",
    "lo",
    "root",
    "tbf",
    "rate",
    "1900kbit",
    "burst",
    "32k",
    "latency",
    "50ms",
)
began = time.monotonic()
try:
    outcome = shardroot.Client(addr, timeout=150).get(0, "k").value == value
except shardroot.Error as error:
    outcome = repr(error)
verdict(outcome is True, f"the get ended after {time.monotonic() - began:.0f} s: {outcome}")
