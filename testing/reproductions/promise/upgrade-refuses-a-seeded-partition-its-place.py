"""A directory that is grown into a partition keeps its destination (P234).

Under 0.3.0 a backed-up lone store seeds a partition of three. That is upgraded before it has made a
backup. Any of its copies must be able to make the next. With `control` it stays on 0.3.0.
"""

import os
import sys
import time

import rig
from rig import TMP, Cluster, call, lines, need, put, run, verdict, within

need("SHARDROOT_0_3" in os.environ, "SHARDROOT_0_3 is not set")
new, rig.BIN = rig.BIN, os.environ["SHARDROOT_0_3"]
place = TMP / "place"
run("apply", "--dir", TMP / "n0", "--shards", 8, stdin=lines([{"ops": [put(0, "k", "v")]}]))
run("backup", "--dir", TMP / "n0", "--to", place)
cluster = Cluster().form()
for n in cluster.nodes:
    cluster.kill(n)
if "control" not in sys.argv:
    rig.BIN = new
cluster.start(*cluster.nodes)
need(within(30, cluster.healthy), "the cluster did not come back")
run("put", "--addr", cluster.addr, "--shard", 0, "k", "later")
time.sleep(2)
done = call("backup", "--dir", cluster.dirs[1], "--to", place, "--skip-history")
verdict(done.returncode == 0, f"a copy's backup exits {done.returncode}: {done.stderr}")
