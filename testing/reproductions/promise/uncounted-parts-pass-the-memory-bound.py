"""A node stays within `--memory` plus 128 MiB (Q274), and a message of over 201,000 parts is invalid.

A certificate that is limited to one group sends two messages of 10 MB: a put with five million blanks, and
a feed of five million lanes. With `control` they are a commit's operations and a read's lanes, which count.
"""

import sys

import grpc
from pools import tls_flags

from rig import TMP, free_addrs, peak_mib, run, spawn, verdict

from harness.launch import topology

certs, addrs, nodes = TMP / "certs", free_addrs(4), []
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
for n, addr in enumerate(addrs):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
    nodes.append(spawn("serve", *where, "--memory", "64MiB", *tls_flags(certs, "peer")))
settings = dict(cluster="c", replicas=1, shards=32, catalogue=addrs[1:])
(TMP / "topology.toml").write_text(topology({"z": addrs[:1]}, **settings))
run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
keys = grpc.ssl_channel_credentials(
    *((certs / it).read_bytes() for it in ("ca.pem", "acme.key", "acme.pem"))
)


def field(number, content):
    length, digits = len(content), b""
    while length > 127:
        length, digits = length >> 7, digits + bytes([length & 127 | 128])
    return bytes([number << 3 | 2]) + digits + bytes([length]) + content


def many(number):
    return field(number, b"") * 5_000_000


def send(call, message):
    with grpc.secure_channel(addrs[0], keys, [("grpc.enable_http_proxy", 0)]) as channel:
        replies = channel.unary_stream(f"/shardroot.v1.Store/{call}")(message, timeout=60)
        try:
            heard = next(replies) and "an answer"
        except grpc.RpcError as error:
            heard = error.code().name
    return f"{call}: {heard}, {peak_mib(nodes[0])} MiB"


name = field(1, b"acme")
if "control" in sys.argv:
    heard = [
        send("Commit", field(2, many(3) + field(15, name))),
        send("Read", field(1, field(15, name + many(2)))),
    ]
else:
    put = field(3, field(11, many(4)))
    feed = field(2, b"0") + field(5, field(1, name + many(2)))
    heard = [send("Commit", field(2, put + field(15, name))), send("Watch", feed)]
verdict(peak_mib(nodes[0]) <= 64 + 128, f"the node's peak, against 192 MiB, after {heard}")
