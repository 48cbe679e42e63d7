"""The loss of one node, beside three that are healthy, should need no operator (P65, P70).

One follower's disk takes 500 ms a sync, under a steady load. The other follower, which is healthy,
is being replaced. The slow one is killed for good 1.8 s after the command starts, and a commit must
still be saved. With `control` its disk is not slow.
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
spawn("bench", "--addr", cluster.addr, "--rate", 300, "--duration", "100s")
time.sleep(3)
need(cluster.leader() == leader, "the leader changed")
spawn("cluster", "replace", "--addr", cluster.addr, cluster.addrs[old], cluster.addrs[3])
time.sleep(1.8)
cluster.kill(slow)
time.sleep(1)
live = ",".join(cluster.addrs[n] for n in (leader, old, 3))
done = call("put", "--addr", live, "--timeout", "30s", "--shard", 0, "k", "v")
figure = f"no commit in 30 s: {cluster.problems()}" if done.returncode else "commits go on"
verdict(done.returncode == 0, figure)
