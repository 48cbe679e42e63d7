"""P184 and P187: a client's commits to one group are saved in order.

Two commits with `born` are told `moved`. The group returns, and the second is saved first, as when
the network delivers its attempt alone. The caller then follows the group with the first, by the manual.
With `control` the first had never been told `moved`.
"""

import sys

import grpc
from pools import Pool

from rig import need, run, verdict
from shardroot.v1 import commit_pb2, node_pb2

pool = Pool().form()
group = pool.group_in(0)


def send(number, partition, tenure):
    """Gives `saved`, or the cause of the failure."""
    channel = grpc.insecure_channel(pool.addrs[partition])
    node = node_pb2.NodeInfo.FromString(channel.unary_unary("/shardroot.v1.Store/Locate")(b""))
    request = commit_pb2.CommitRequest(fence=node.fence)
    header, commit = request.header, request.commit
    header.version, header.partition, header.seen_seq = 1, partition, node.head.seq
    commit.id.client, commit.id.number, commit.id.born = b"f3a9c07d", number, node.fence
    commit.group.name = group.encode()
    commit.group.tenure = 0 if "untenured" in sys.argv else tenure
    put = commit.ops.add().put
    put.key, put.value = b"k", b"%d" % number
    call = channel.unary_unary("/shardroot.v1.Store/Commit").future(request.SerializeToString())
    return dict(call.trailing_metadata())["shardroot-cause"] if call.exception() else "saved"


def tenure():
    return run("locate", *pool.at, "--group", group)[0]["tenure"]


first = tenure()
pool.move(group, 1)
for number in [2] if "control" in sys.argv else [1, 2]:
    need(send(number, 0, first) == "moved", "it was not told of the move")
pool.move(group, 0)
second = tenure()
need(send(2, 0, second) == "saved", "the later commit was not saved")
pool.move(group, 1)
heard = send(1, 0, second)
if heard == "moved":
    heard = send(1, 1, tenure())
value = run("get", *pool.at, "--group", group, "k")[0]["value"]
verdict((heard, value) == ("superseded", "2"), f"the earlier commit was {heard}, and k is {value}")
