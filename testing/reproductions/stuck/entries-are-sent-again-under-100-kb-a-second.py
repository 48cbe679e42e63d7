"""A link that is slow but moving should be left alone, and carry each entry once.

The link to one follower has 256 kbit/s, and one commit has 600 kB. It should arrive before the link
has carried half as much again. With `control` the link has 4 Mbit/s. Needs root and iproute2.
"""

from isolation import isolate

isolate(network=True)
import base64
import os
import sys

from far_node import ADDRS, FarCluster

from rig import TMP, run, verdict, within

cluster = FarCluster()
cluster.shape("4mbit" if "control" in sys.argv else "256kbit")
value = base64.b64encode(os.urandom(450_000)).decode()
seq = run("put", "--addr", ADDRS[0], "--shard", 1, "k", stdin=value)[0]["seq"]


def has_come() -> bool:
    return bool(run("status", "--dir", TMP / "n2")[0]["seq"] >= seq)


within(120, lambda: has_come() or cluster.carried() > 900_000, 0.2)
verdict(has_come(), f"the link has carried {cluster.carried()} bytes for a commit of {len(value)}")
