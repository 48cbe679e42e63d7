"""A read never shows a saved key as absent (P30, P32). A gRPC caller that names no partition asks a
catalogue node of a cluster with one plain partition. It must get the value or an error. With
`control` it asks a node of the partition.
"""

import sys

import grpc
from pools import Pool

from rig import run, verdict
from shardroot.v1 import store_pb2

cluster = Pool(partitions=1)
run("cluster", "init", cluster.topology)
run("put", *cluster.at, "--shard", 0, "k", "saved")
method = store_pb2.DESCRIPTOR.services_by_name["Store"].methods_by_name["Read"]
request = method.input_type._concrete_class()
request.header.version = 1
request.reads.add().get.key = b"k"
channel = grpc.insecure_channel(cluster.addrs[0 if "control" in sys.argv else -1])
try:
    answer = channel.unary_unary("/shardroot.v1.Store/Read")(
        request.SerializeToString(), timeout=20
    )
except grpc.RpcError as error:
    verdict(True, f"it is refused: {error.details()}")
verdict(
    b"saved" in answer, f"the answer is {method.output_type._concrete_class.FromString(answer)}"
)
