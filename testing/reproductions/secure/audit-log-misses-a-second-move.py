"""An operator's program moves three ranges over one connection. The audit log should have an entry
for each: a node logs who asks it to change the cluster (P294).
With `control` each move has a connection of its own.
"""

import sys
import time

import grpc
from pools import Pool

from rig import TMP, need, run, verdict, within

log = (TMP / "nodes.log").open("ab")
pool = Pool(stderr=log.fileno()).form()


def owned(partition):
    ranges = run("ranges", *pool.at)
    return [
        it["positions"] for it in ranges if (it["partition"], it["state"]) == (partition, "owned")
    ]


def entries():
    return sum("audit" in it for it in (TMP / "nodes.log").read_text().splitlines())


def connect():
    return grpc.insecure_channel(pool.addrs[0], [("grpc.use_local_subchannel_pool", 1)])


channel, logged = connect(), []
for positions in owned(0)[:6:2]:
    if "control" in sys.argv:
        channel = connect()
    before = entries()
    # MoveRequest: `positions` is field 1, and `to` is field 2.
    request = bytes([0x0A, len(positions)]) + positions.encode() + bytes([0x10, 1])
    channel.unary_unary("/shardroot.v1.Groups/Move")(request, timeout=20)
    need(within(20, lambda it=positions: it in owned(1), 0.2), "the range did not move")
    time.sleep(1.5)
    logged.append(entries() > before)
verdict(all(logged), f"of {len(logged)} moves that were made, {sum(logged)} have an audit entry")
