"""`replace` moves a node that still runs (P70).

One follower's disk takes 500 ms a sync, under a steady load, and the other follower is replaced.
With `control` its disk is not slow.
"""

import sys
import time

from rig import Cluster, call, need, spawn, verdict, within

cluster = Cluster(spares=1).form()
leader = cluster.leader()
slow, old = (n for n in range(3) if n != leader)
cluster.stop(slow)
cluster.start(slow, flags=[] if "control" in sys.argv else ["--fsync-delay", "500ms"])
need(within(30, cluster.healthy), "the partition did not heal")
load = spawn("bench", "--addr", cluster.addr, "--rate", 300, "--duration", "200s")
time.sleep(3)
need(cluster.leader() == leader, "the leader changed")
nodes = cluster.addrs[old], cluster.addrs[3]
done = call("cluster", "replace", "--addr", cluster.addr, *nodes, "--timeout", "40s")
verdict(not done.returncode and load.poll() is None, f"exit {done.returncode}: {done.stderr}")
