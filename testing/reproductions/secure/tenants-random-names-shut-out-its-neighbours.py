"""A certificate limited to one group must not use up other tenants' client names (Q249).

One tenant's gRPC caller gives each of 600,000 commits a new name of 24 random hex digits, with `born`,
as the manual asks of such a certificate. Another tenant then commits under its first name, before
and after a restart. With `control` the first tenant sends `group_born` in place of `born`.
"""

import secrets
import sys
from hashlib import sha256

import grpc
from pools import tls_flags

from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, stop, verdict, within
from shardroot.v1 import commit_pb2, groups_pb2, node_pb2

from harness.launch import topology

certs, addrs = TMP / "certs", free_addrs(4)
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
for group in "acme", "zeta":
    run("certs", "--dir", certs, "--name", group, "--write", group)


def start(n):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n]
    return spawn("serve", *where, "--memory", "32MiB", *tls_flags(certs, "peer"))


def other_tenant(client):
    ops = [{"op": "put", "key": "k", "value": "v"}]
    text = lines([{"group": "acme", "id": {"client": client, "n": 1}, "ops": ops}])
    return parse(call("apply", "--addr", addrs[0], *tls_flags(certs, "acme"), stdin=text).stdout)[0]


def batches():
    for _ in range(1200):
        batch = commit_pb2.CommitBatch(waits=True)
        for _ in range(500):
            commit = batch.commits.add()
            commit.CopyFrom(sample)
            commit.id.client = secrets.token_hex(12).encode()
        yield batch.SerializeToString()


nodes = [start(n) for n in range(4)]
settings = dict(cluster="c", replicas=1, shards=32, catalogue=addrs[1:])
(TMP / "topology.toml").write_text(topology({"z": addrs[:1]}, **settings))
run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
need("root" in other_tenant("before"), "the first commit failed")

files = (certs / name for name in ("ca.pem", "zeta.key", "zeta.pem"))
keys = grpc.ssl_channel_credentials(*(it.read_bytes() for it in files))
with grpc.secure_channel(addrs[0], keys, [("grpc.enable_http_proxy", 0)]) as channel:
    fence = node_pb2.NodeInfo.FromString(
        channel.unary_unary("/shardroot.v1.Store/Locate")(b"")
    ).fence
    ranges = groups_pb2.RangeList.FromString(
        channel.unary_unary("/shardroot.v1.Groups/Ranges")(b"")
    )
    position = sha256(b"zeta").hexdigest()[:12]
    [tenure] = (
        it.tenure for it in ranges.ranges if it.positions[:12] <= position <= it.positions[-12:]
    )
    born = dict(group_born=(fence + tenure) % 2**64) if "control" in sys.argv else dict(born=fence)
    sample = commit_pb2.Commit(
        id=dict(number=1, **born),
        group=dict(name=b"zeta", tenure=tenure),
        ops=[dict(put=dict(key=b"k", value=b"v"))],
    )
    saved = answered = 0
    for reply in channel.stream_stream("/shardroot.v1.Store/CommitStream")(batches()):
        outcomes = commit_pb2.OutcomeBatch.FromString(reply)
        count = sum(len(it.seqs) for it in outcomes.saved)
        saved, answered = saved + count, answered + count + len(outcomes.unsaved)
need(answered == 600_000, f"only {answered} were answered")

first = other_tenant("api-1")
stop(nodes[0])
start(0)
empty = ("apply", "--addr", addrs[0], *tls_flags(certs, "acme"))


def is_back():
    return call(*empty, stdin=lines([{"group": "acme", "ops": []}])).returncode == 0


need(within(60, is_back, 0.5), "the node did not come back")
second = other_tenant("api-2")
verdict(
    "root" in first and "root" in second,
    f"after {saved} commits of one tenant, another's new name gave {first.get('error', 'a receipt')}, "
    f"and after a restart {second}",
)
