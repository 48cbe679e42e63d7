"""A partition waits 15 s for a copy that is away before it tells a feed `too_old`.

Only the third node has the early history (the others get a `Compact` with `purge`). While it
restarts, a feed from 0 is started, and ended after a second, as by Ctrl-C. The cluster is then
healthy for 20 s. The node restarts again, for 3 s, and another feed from 0 is started. With
`control` there is no first feed.
"""

import sys
import threading
import time

import grpc

from rig import Cluster, call, kill, need, run, spawn, verdict, within
from shardroot.v1 import node_pb2

cluster = Cluster().form()
for value in "ab":
    run("put", "--addr", cluster.addr, "--shard", 0, "k", value)
for node in 0, 1:
    with grpc.insecure_channel(cluster.addrs[node]) as channel:
        compact = channel.unary_unary("/shardroot.v1.Store/Compact")
        compact(node_pb2.CompactRequest(purge=True).SerializeToString(), timeout=60)
    own = call("watch", "--dir", cluster.dirs[node], "--from", 0, "--no-follow")
    need("too_old" in own.stdout + own.stderr or own.returncode, "the copy still has history")
watch = "watch", "--addr", ",".join(cluster.addrs[:2]), "--from", 0, "--no-follow"

cluster.stop(2)
if "control" not in sys.argv:
    first = spawn(*watch)
    time.sleep(1)
    kill(first)
cluster.start(2)
need(within(10, cluster.healthy), "the node did not come back")
time.sleep(20)

cluster.stop(2)
start = time.monotonic()
back = threading.Timer(3, cluster.start, [2])
back.start()
done = call(*watch)
took = time.monotonic() - start
back.join()
need(within(10, cluster.healthy), "the node did not come back")
need(len(run(*watch)) == 2, "the history is gone")
said = (done.stderr or done.stdout)[:120] if done.returncode else "both commits"
verdict(not done.returncode, f"in the second restart a feed gave {said} after {took:.1f} s")
