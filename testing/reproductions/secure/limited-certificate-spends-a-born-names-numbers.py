"""A certificate limited to one group must not affect another group's commits, also with `born`.

A gRPC caller commits to a group under a name of its choice. A certificate for another group sends that name with a high
number: in its own group, and then in an empty commit with none. The caller's next commit must be
saved, and so must one of the other certificate under a random name.
"""

import itertools
import secrets

import grpc
from pools import start_secure_pool

from rig import TMP, need, run, verdict
from shardroot.v1 import commit_pb2, node_pb2

certs, numbers = TMP / "certs", itertools.count(1)
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "zeta", "--write", "zeta")


def files(name):
    return certs / "ca.pem", certs / f"{name}.key", certs / f"{name}.pem"


def send(group, client, number, is_empty=False):
    keys = grpc.ssl_channel_credentials(*(it.read_bytes() for it in files(group)))
    with grpc.secure_channel(addr, keys, [("grpc.enable_http_proxy", 0)]) as channel:
        node = node_pb2.NodeInfo.FromString(channel.unary_unary("/shardroot.v1.Store/Locate")(b""))
        id = dict(client=client.encode(), number=number, born=node.fence, since=node.head.seq)
        commit = commit_pb2.Commit(id=id)
        if not is_empty:
            commit.group.name = group.encode()
            commit.ops.add(put=dict(key=b"k", value=b"v"))
        header = dict(version=1, seen_seq=node.head.seq)
        request = commit_pb2.CommitRequest(header=header, commit=commit).SerializeToString()
        call = channel.unary_unary("/shardroot.v1.Store/Commit").future(request)
        return dict(call.trailing_metadata())["shardroot-error"] if call.exception() else "saved"


addr = start_secure_pool(certs)
heard = []
for client, is_empty in ("api-1", False), ("api-2", True):
    need(send("admin", client, next(numbers)) == "saved", "the first commit failed")
    send("zeta", client, 2**62, is_empty)
    heard.append(send("admin", client, next(numbers)))
heard.append(send("zeta", secrets.token_hex(12), 1))
verdict(heard == ["saved"] * 3, f"the later commits heard {heard}")
