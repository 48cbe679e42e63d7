"""A large `Unknown` commit must be sent again once, however often its caller has retried it, and
later commits must then go on.

The link has 1 Mbit/s, so the commit's 750 kB need 7 s, and the timeout is 2 s. The caller retries
it 12 times with `error.identity`, as the manual says, and gives up. With `control` it does not
retry. It needs root and iproute2, and runs in a network namespace of its own.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import time

import shardroot
from rig import TMP, need, serve, system, verdict, within
from shardroot import Client, Commit, Identity, Unknown

WAIT = float(os.environ.get("WAIT", 40))
system("ip", "link", "set", "lo", "up", "mtu", 1500)
_, addr = serve(TMP / "store", "--shards", 8)
client = Client(addr, timeout=2)
client.info()
system(
    "tc",
    "qdisc",
    "add",
    "dev",
    "lo",
    "root",
    "tbf",
    "rate",
    "1mbit",
    "burst",
    "32k",
    "latency",
    "50ms",
)
large, identity = Commit().put(0, "large", os.urandom(750_000)), Identity("app", 1)
for retries in range(1 if "control" in sys.argv else 13):
    try:
        client.commit(large, identity)
        need(retries, "the large commit did not run out of time")
        break
    except Unknown as error:
        identity = error.identity


def sent() -> int:
    return int(next(it for it in open("/proc/net/dev") if "lo:" in it).split()[1])


refusals = []


def small_is_saved() -> bool:
    try:
        return bool(client.commit(Commit().put(0, "small", "v")))
    except shardroot.Error as error:
        refusals.append(error)
        return False


start, before = time.monotonic(), sent()
saved = within(WAIT, small_is_saved)
verdict(
    saved,
    f"small commit saved: {saved}, after {time.monotonic() - start:.0f} s, {len(refusals)} refusals and "
    f"{(sent() - before) / 1e6:.1f} MB sent; last: {refusals[-1:]}",
)
