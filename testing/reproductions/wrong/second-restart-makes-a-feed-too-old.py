"""A partition waits 15 s for a copy that is away before it tells a feed `too_old`.

Only the third node has the early history (the others get a `Compact` with `purge`). It is restarted
twice, and is away for 3 s and for 5 s. A feed from 0 is started in each absence. With `control` the
second absence comes over 15 s after the first has ended.
"""

import sys
import threading
import time

import grpc

from rig import Cluster, call, need, run, verdict, within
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


def feed_during_absence(seconds: float) -> tuple[bool, str]:
    cluster.stop(2)
    start = time.monotonic()
    back = threading.Timer(seconds, cluster.start, [2])
    back.start()
    done = call("watch", "--addr", ",".join(cluster.addrs[:2]), "--from", 0, "--no-follow")
    took = time.monotonic() - start
    back.join()
    said = (
        f"{len(done.stdout.splitlines())} commits"
        if not done.returncode
        else done.stderr or done.stdout
    )
    return done.returncode == 0, f"after {took:.1f} s gave {said[:120]}"


start = time.monotonic()
is_fine, said = feed_during_absence(3)
need(is_fine, f"the first feed {said}")
need(within(10, cluster.healthy), "the node did not come back")
time.sleep(17 if "control" in sys.argv else max(0, start + 13 - time.monotonic()))
is_fine, said = feed_during_absence(5)
need(within(10, cluster.healthy), "the node did not come back")
run("watch", "--addr", cluster.addr, "--from", 0, "--no-follow")
verdict(is_fine, f"a feed that began with the second absence {said}")
