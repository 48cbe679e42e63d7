"""An audit entry "quotes up to 64 bytes of each name and bound" (Q255).

A tenant sets a rule whose pattern has an address after 64 bytes, and sends one of 20 MB by mistake. The log
must have neither. With `control` both patterns are those of `expire` operations.
"""

import sys
import time

import grpc
from pools import tls_flags

from rig import TMP, free_addrs, need, run, spawn, verdict
from shardroot.v1 import commit_pb2

from harness.launch import topology

certs, addrs, log = TMP / "certs", free_addrs(4), TMP / "node.log"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
for n, addr in enumerate(addrs):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
    spawn("serve", *where, "--memory", "128MiB", *tls_flags(certs, "peer"), stderr=log.open("ab"))
settings = dict(cluster="c", replicas=1, shards=32, catalogue=addrs[1:])
(TMP / "topology.toml").write_text(topology({"z": addrs[:1]}, **settings))
run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
keys = grpc.ssl_channel_credentials(
    *((certs / it).read_bytes() for it in ("ca.pem", "acme.key", "acme.pem"))
)


def send(pattern):
    op = dict(set_retention=dict(pattern=pattern, after_micros=10**10))
    op = dict(expire=dict(pattern=pattern, before_seq=1)) if "control" in sys.argv else op
    request = commit_pb2.CommitRequest(commit=dict(group=dict(name=b"acme"), ops=[op]))
    with grpc.secure_channel(addrs[0], keys, [("grpc.enable_http_proxy", 0)]) as channel:
        call = channel.unary_unary("/shardroot.v1.Store/Commit").future(request.SerializeToString())
        return call.code()


need(
    send(b"c/" + b"0" * 64 + b"/ann@example.com/") == grpc.StatusCode.OK, "the first commit failed"
)
need(send(b"x" * 20_000_000) == grpc.StatusCode.INVALID_ARGUMENT, "the long one was not invalid")
time.sleep(2)
text = log.read_bytes()
need(b"c/0000" in text, "nothing was logged")
longest, has_address = max(map(len, text.splitlines())), b"ann@example.com" in text
verdict(
    longest < 4096 and not has_address,
    f"the longest line has {longest} bytes; the address is there: {has_address}",
)
