"""A node that looks for a client's groups must hear from a partition whose first node is silent.

It is the cause of `new-clients-find-no-groups-while-a-zone-is-silent`, with two partitions.
"""

import signal

import grpc
from pools import Pool

from rig import run, verdict, within
from shardroot.v1.groups_pb2 import RouteList, RoutesRequest

pool = Pool(replicas=3).form()
lost = next(it["positions"] for it in run("ranges", *pool.at) if it["partition"] == 1)
pool.children[3].send_signal(signal.SIGSTOP)
routes = grpc.insecure_channel(pool.addrs[1]).unary_unary(
    "/shardroot.v1.Groups/Routes", RoutesRequest.SerializeToString, RouteList.FromString
)
is_found = within(60, lambda: 1 in routes(RoutesRequest(lost=lost)).positions, 0.5)
verdict(is_found, f"the survey has {'' if is_found else 'never '}heard from the partition")
