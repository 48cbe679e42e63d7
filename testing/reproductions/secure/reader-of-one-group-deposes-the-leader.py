"""A certificate that may only read one group must change nothing for other tenants (Q246, Q248).

It tells a follower that it cannot reach the leader, as node.proto asks of such a caller. Another tenant
reaches the leader all along, and has made an identity. That one's commit must be saved afterwards.
With `control` the reader makes the same calls with no complaint.
"""

import contextlib
import sys
import time

import grpc
from pools import tls_flags

from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, verdict, within
from shardroot.v1 import node_pb2

from harness.launch import three_zones, topology

certs, addrs = TMP / "certs", free_addrs(6)
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "reader", "--read", "news")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
for n, addr in enumerate(addrs):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
    spawn("serve", *where, "--memory", "32MiB", *tls_flags(certs, "peer"))
settings = dict(cluster="c", replicas=3, shards=32, catalogue=addrs[3:])
(TMP / "topology.toml").write_text(topology(three_zones(addrs), [addrs[:3]], **settings))
run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
acme = "--addr", ",".join(addrs[:3]), *tls_flags(certs, "acme")
files = (certs / name for name in ("ca.pem", "reader.key", "reader.pem"))
keys = grpc.ssl_channel_credentials(*(it.read_bytes() for it in files))
channels = {it: grpc.secure_channel(it, keys, [("grpc.enable_http_proxy", 0)]) for it in addrs[:3]}


def locate(addr, unreached=""):
    request = node_pb2.LocateRequest(unreached=unreached).SerializeToString()
    reply = channels[addr].unary_unary("/shardroot.v1.Store/Locate")(request, timeout=10)
    return node_pb2.NodeInfo.FromString(reply)


def commit(**fields):
    request = {"group": "acme", "ops": [{"op": "append", "prefix": "m/", "value": "hi"}], **fields}
    return parse(call("apply", *acme, stdin=lines([request])).stdout)[0]


need("root" in commit(), "the first commit failed")
time.sleep(3)
need(within(30, lambda: locate(addrs[0]).leader), "no leader")
admin = "--addr", addrs[0], *tls_flags(certs, "admin")
born, before = run("locate", *admin, "--group", "acme")[0]["born"], locate(addrs[0]).term
until = time.monotonic() + 20
while time.monotonic() < until:
    leader = locate(addrs[0]).leader
    follower = next(it for it in addrs[:3] if it != leader)
    with contextlib.suppress(grpc.RpcError):
        locate(follower, "" if "control" in sys.argv else leader)
    time.sleep(0.3)
answer = commit(id={"client": "api", "n": 1, "born": str(born)})
elections = locate(addrs[0]).term - before
verdict(
    "root" in answer,
    f"after {elections} elections in 20 s, the other tenant's commit gave {answer}",
)
