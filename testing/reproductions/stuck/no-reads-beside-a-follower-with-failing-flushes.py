"""Reads should go on beside a follower whose flushes fail, while the third node is down,
and a node that waits should say why (P69).

A follower's `tables` is immutable, 56 MB are put, and the leader is killed (`follower`: the other
follower). With `control` the folder is sound. Needs root, a mount namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os
import sys
import time

from rig import Cluster, call, lines, need, parse, put, system, verdict, volume

disk = volume("disk", "ext4", "2G")
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def load(addr, turn, count=500):
    text = lines(
        {"ops": [put(n % 8, f"k{turn}/{n}", pool[n * 100 :][:8000])]} for n in range(count)
    )
    return parse(
        call("apply", "--addr", addr, "--in-flight", 64, "--timeout", "10s", stdin=text).stdout
    )


cluster = Cluster("--memory", "32MiB", dirs=[disk / name for name in "abc"]).form()
leader = cluster.leader()
bad = (leader + 1) % 3
if "control" not in sys.argv:
    system("chattr", "+i", cluster.dirs[bad] / "tables")
for turn in range(14):
    load(cluster.addr, turn)
time.sleep(12)
leader = cluster.leader()
need(leader != bad, "the node with the bad folder leads")
cluster.kill(3 - leader - bad if "follower" in sys.argv else leader)
time.sleep(3)


def get():
    return call("get", "--addr", cluster.addr, "--timeout", "30s", "--shard", 0, "k0/0")


if (done := get()).returncode == 0:
    verdict(True, "reads go on")
verdict(False, f"no read for 30 s: {done.stderr}")
