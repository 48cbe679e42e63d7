"""After one large commit has run out of time on a slow link, a Python client's small commits must
still be saved.

The link has 8 Mbit/s, the client's `timeout` is 5 s, and the large commit has 8 MB. With `control`
it has 0.5 MB. With `defaults` the timeout is the default 30 s and the link has 2 Mbit/s. It needs
root and iproute2, and runs in a network namespace of its own.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import time

import shardroot
from rig import TMP, need, serve, system, verdict
from shardroot import Client, Commit

rate, options = ("2mbit", {}) if "defaults" in sys.argv else ("8mbit", {"timeout": 5})
system("ip", "link", "set", "lo", "up", "mtu", 1500)
_, addr = serve(TMP / "store", "--shards", 8)
system(
    "tc",
    "qdisc",
    "add",
    "dev",
    "lo",
    "root",
    "tbf",
    "rate",
    rate,
    "burst",
    "32k",
    "latency",
    "50ms",
)


def commit(client, key, value):
    try:
        client.commit(Commit().put(0, key, value))
        return "saved"
    except shardroot.Error as error:
        return type(error).__name__


client = Client(addr, **options)
need(commit(client, "small", "v") == "saved", "the first commit failed")
large = commit(client, "large", os.urandom(500_000 if "control" in sys.argv else 8_000_000))
time.sleep(5)  # the link drains
small = [commit(client, "small", "v") for _ in range(5)]
other = commit(Client(addr, **options), "small", "v")
need(other == "saved", "a new client cannot commit either")
verdict(
    "saved" in small,
    f"the large commit: {large}; five commits of 6 bytes after it: {small}; a new client's: {other}",
)
