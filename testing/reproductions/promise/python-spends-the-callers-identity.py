"""The retry of an `Unknown` commit, unchanged and under its identity, must be saved or refused, and
never be `Invalid`.

The commit has 2 MB and the caller's identity. The link drops to 1 Mbit/s for a while, and the
client makes one small commit meanwhile. With `control` it does not. It needs root and iproute2, and
runs in a network namespace of its own.
"""

import os
import sys

from isolation import isolate

isolate(network=True)

import shardroot
from rig import TMP, need, serve, system, verdict, within
from shardroot import Client, Commit, Identity

system("ip", "link", "set", "lo", "up", "mtu", 1500)
_, addr = serve(TMP / "store", "--shards", 8)
client = Client(addr, timeout=5)


def commit(client, *args):
    try:
        client.commit(*args)
        return "saved"
    except shardroot.Error as error:
        return repr(error)


large = Commit().put(0, "large", os.urandom(2_000_000)), Identity("app", 1)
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
need(commit(client, *large).startswith("Unknown"), "the large commit did not run out of time")
if "control" not in sys.argv:
    need(
        within(30, lambda: commit(client, Commit().put(0, "small", "v")) == "saved"),
        "no small commit was saved",
    )
system("tc", "qdisc", "del", "dev", "lo", "root")
retry = commit(Client(addr), *large)
verdict(not retry.startswith("Invalid"), f"the unchanged retry: {retry}")
