"""The health service "says SERVING while the node can answer reads" (api.md). So a follower
that fails every read should not say it.

One follower has `--fsync-delay 3s`, under about 20 commits a second. It needs the Python client.
With `control` no disk is slow.
"""

import sys
import threading
import time

import grpc

from rig import Cluster, call, need, verdict, within
from shardroot.v1 import read_pb2

cluster = Cluster().form()
slow = (cluster.leader() + 1) % 3
cluster.stop(slow)
cluster.start(slow, flags=[] if sys.argv[1:] == ["control"] else ["--fsync-delay", "3s"])
need(within(50, cluster.healthy), "the node did not come back")
done = threading.Event()


def commits() -> None:
    while not done.wait(0.05):
        call("put", "--addr", cluster.addr, "--shard", 1, "k", "v")


threading.Thread(target=commits, daemon=True).start()
time.sleep(5)
channel, request = (
    grpc.insecure_channel(cluster.addrs[slow]),
    read_pb2.GetRequest(get=read_pb2.Get(shard=1, key=b"k")),
)
SERVING, misled = b"\x08\x01", 0
for _ in range(8):
    try:
        channel.unary_unary("/shardroot.v1.Store/Get")(request.SerializeToString(), timeout=10)
    except grpc.RpcError:
        misled += channel.unary_unary("/grpc.health.v1.Health/Check")(b"", timeout=10) == SERVING
done.set()
verdict(misled < 4, f"{misled} of 8 reads in a row failed on a node that then said SERVING")
