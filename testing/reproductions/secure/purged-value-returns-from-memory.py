"""A value that a purge has erased from every copy should not come back on a node that joins
afterwards.

A follower is replaced after the purge has exited 0. The control restarts all nodes between the two.
"""

import os
import sys
import time

from rig import TMP, Cluster, call, lines, need, put, run, verdict, within

VALUE = "erased-" + os.urandom(8).hex()
cluster = Cluster(spares=1).form()


def holders(top):
    return [
        str(it.relative_to(TMP))
        for it in top.rglob("*")
        if it.is_file() and VALUE.encode() in it.read_bytes()
    ]


run("put", "--addr", cluster.addr, "--shard", 1, "secret", VALUE)
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines(
        [{"ops": [{"op": "delete", "shard": 1, "key": "secret"}]}, {"ops": [put(2, "k", "v")]}]
    ),
)
need(
    within(30, lambda: call("compact", "--addr", cluster.addr, "--purge").returncode == 0, 1),
    "the purge failed",
)
need(not any(holders(it) for it in cluster.dirs[:3]), "the purge itself left the value")
if "control" in sys.argv:
    cluster.stop(0, 1, 2)
    cluster.start(0, 1, 2)
    need(within(30, cluster.healthy), "it did not come back")
time.sleep(5)
old = (cluster.leader() + 1) % 3
run(
    "cluster",
    "replace",
    cluster.addrs[old],
    cluster.addrs[3],
    "--addr",
    cluster.addr,
    "--zone",
    f"z{old}",
)
run("put", "--addr", cluster.addr, "--shard", 2, "k", "v")
time.sleep(1.5)
feed = call("watch", "--dir", cluster.dirs[3], "--from", 0, "--no-follow").stdout
call("backup", "--dir", cluster.dirs[3], "--to", TMP / "place")
call("restore", "--from", TMP / "place", "--dir", TMP / "restored", "--seq", 1)
restored = call("dump", "--dir", TMP / "restored").stdout
files = holders(cluster.dirs[3])
verdict(
    not files and VALUE not in feed + restored,
    f"the value is in the new node's feed: {VALUE in feed}; in a restore from a backup made after the purge: {VALUE in restored}; in its files {files}",
)
