"""Bad input is refused, and crashes no node (Q27, Q166, Q248).

A caller whose certificate may only read one group opens a direct `ReadStream`, as docs/reference/direct-calls.md has it. Its
one batch has a header whose `store_id` is 6 MiB of junk, far within the 40 MiB of a message. The node must refuse that,
and go on. With `control` the junk has 60 bytes.
"""

import socket
import ssl
import struct
import sys
import time

from pools import tls_flags

from rig import BIN, TMP, endpoint, free_addrs, need, run, spawn, system, verdict

from harness.launch import topology

certs, addrs, log = TMP / "certs", free_addrs(4), (TMP / "log").open("ab")
system(BIN, "certs", "--dir", certs, "--hosts", "127.0.0.1")
system(BIN, "certs", "--dir", certs, "--name", "tenant", "--read", "acme")
flags = "--cluster", "c", "--memory", "32MiB", *tls_flags(certs, "peer")
nodes = [
    spawn("serve", *flags, "--dir", TMP / f"n{n}", "--listen", it, stderr=log)
    for n, it in enumerate(addrs)
]
(TMP / "t.toml").write_text(
    topology({"z": addrs[:1]}, cluster="c", replicas=1, shards=32, catalogue=addrs[1:])
)
run("cluster", "init", TMP / "t.toml", "--groups", *tls_flags(certs, "admin"))
run("put", "--addr", addrs[0], "--group", "acme", "k", "v", *tls_flags(certs, "admin"))


def frame(kind, call, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, 0, call) + payload


def field(number, data):
    length, head = len(data), bytes([number << 3 | 2])
    while length > 127:
        length, head = length >> 7, head + bytes([length & 127 | 128])
    return head + bytes([length]) + data


context = ssl.create_default_context(cafile=certs / "ca.pem")
context.load_cert_chain(certs / "tenant.pem", certs / "tenant.key")
context.set_alpn_protocols(["h2"])
node = context.wrap_socket(
    socket.create_connection(endpoint(addrs[0]), 20), server_hostname="127.0.0.1"
)
reader = node.makefile("rb")


def next_frame():
    head = reader.read(9)
    if len(head) < 9:
        raise ConnectionError
    return head[3], int.from_bytes(head[5:]), reader.read(int.from_bytes(head[:3]))


node.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, bytes.fromhex("f55200000001")))
kind, _, hello = next_frame()
need(kind == 0xF0, "this node has no direct calls")
credit = dict(zip((1, 0), struct.unpack(">II", hello), strict=True))
junk = b"\x01" * (60 if "control" in sys.argv else 6 << 20)
batch = field(1, b"\x08\x01" + field(3, junk)) + field(2, b"\x08\x01")
rest, end = struct.pack(">BI", 0, len(batch)) + batch, None
node.sendall(frame(0xF1, 1, b"/shardroot.v1.Store/ReadStream\n"))
try:
    while end is None:
        while count := min(len(rest), 16384, *credit.values()):
            node.sendall(frame(0xF3, 1, rest[:count]))
            rest, credit = rest[count:], {call: it - count for call, it in credit.items()}
        kind, call, payload = next_frame()
        if kind == 0xF6:
            credit[call] += int.from_bytes(payload)
        elif kind in (0xF4, 0xF5):
            end = payload[:80]
except OSError as error:
    end = repr(error)
time.sleep(1)
panic = [it for it in (TMP / "log").read_text().splitlines() if "panicked at" in it]
verdict(
    nodes[0].poll() is None,
    f"the call ended with {end}, and the node's exit code is {nodes[0].poll()}. {panic}",
)
