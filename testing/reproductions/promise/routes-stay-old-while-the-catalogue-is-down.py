"""P105: `Routes` is at most ten seconds old. With `control` the catalogue stays up."""

import sys
import time

import grpc
from pools import Pool

from rig import verdict
from shardroot.v1.groups_pb2 import RouteList

pool = Pool().form()
name = pool.group_in(0)
routes = grpc.insecure_channel(pool.addrs[0]).unary_unary(
    "/shardroot.v1.Groups/Routes", response_deserializer=RouteList.FromString
)
before = routes(b"")
pool.move(name, 1)
if "control" not in sys.argv:
    pool.kill(2, 3, 4)
time.sleep(25)
is_same = routes(b"") == before
verdict(not is_same, f"25 s after a move, the routes are the same: {is_same}")
