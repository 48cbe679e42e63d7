"""P188 and P21: the steps of "Writing a client" make commits exactly-once, and a delayed attempt
never applies after its retry was answered. The network holds a first attempt. The group moves, so
the retry is told `moved`, and is saved at the new place. The group moves back, and the first attempt
arrives. With `control` the group does not move back.
"""

import sys
import threading
import time

import grpc
from pools import Pool

from rig import need, run, verdict
from shardroot.v1 import commit_pb2, node_pb2

from harness.proxy import Proxy

pool = Pool().form()
group, arrives = pool.group_in(0), threading.Event()


def method(addr, name):
    return grpc.insecure_channel(addr).unary_unary(f"/shardroot.v1.Store/{name}")


def attempt(partition):
    """All that the six steps and their paragraph on groups ask for."""
    node = node_pb2.NodeInfo.FromString(method(pool.addrs[partition], "Locate")(b""))
    request = commit_pb2.CommitRequest(fence=node.fence)
    header, commit = request.header, request.commit
    header.version, header.partition, header.store_id = 1, partition, node.store_id
    header.epoch, header.seen_seq, header.generation = node.epoch, node.head.seq, node.generation
    commit.id.client, commit.id.number, commit.id.settled_below = b"f3a9c07d", 1, 1
    commit.id.since, commit.id.born, commit.group.name = 1, node.fence, group.encode()
    add = commit.ops.add().add
    add.key, add.by = b"paid", 100
    return request.SerializeToString()


def hold(_link, chunks):
    for data in chunks:
        if b"paid" in data:
            arrives.wait(100)
        yield data


run("put", *pool.at, "--group", group, "k", "v")
first = method(Proxy(pool.addrs[0], up=hold).addr, "Commit").future(attempt(0))
time.sleep(0.5)
pool.move(group, 1)
retry = method(pool.addrs[0], "Commit").future(attempt(0))
if retry.code() == grpc.StatusCode.INVALID_ARGUMENT:
    verdict(True, f"such a commit is invalid: {retry.details()}")
need(dict(retry.trailing_metadata()).get("shardroot-cause") == "moved", "the retry was not moved")
method(pool.addrs[1], "Commit")(attempt(1))
if "control" not in sys.argv:
    pool.move(group, 0)
arrives.set()
late = first.code().name
paid = run("get", *pool.at, "--group", group, "paid")[0]["value"]
verdict(paid == "100", f"one commit adds 100; its late attempt gave {late}, and paid is {paid}")
