"""A stream of commits that is ahead of its node should wait, as api.md says. It should not lose its
connection.

The node has default settings and 300 other connections, all idle. One gRPC caller sends small
commits, one in each message, and reads every answer. The node stalls for one second. With `control`
each value has 300 bytes in place of 2.
"""

import signal
import socket
import sys
import threading
import time
from collections.abc import Iterable

import grpc

from rig import TMP, need, serve, verdict
from shardroot.v1 import commit_pb2

COMMITS, GREETING = 10_000, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"\0\0\0\4\0\0\0\0\0"
node, addr = serve(TMP / "store", "--shards", 8)
others = [socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))) for _ in range(300)]
for other in others:
    other.sendall(GREETING)
time.sleep(0.5)


def messages() -> Iterable[bytes]:
    for n in range(COMMITS):
        if n == 1000:
            node.send_signal(signal.SIGSTOP)
            threading.Timer(1, node.send_signal, [signal.SIGCONT]).start()
        value = b"x" * (300 if sys.argv[1:] == ["control"] else 2)
        commit = {"ops": [{"put": {"key": b"k%d" % n, "value": value}}]}
        yield commit_pb2.CommitBatch(commits=[commit]).SerializeToString()


stream = grpc.insecure_channel(addr).stream_stream(
    "/shardroot.v1.Store/CommitStream", None, commit_pb2.OutcomeBatch.FromString
)
saved, ended = 0, "well"
try:
    for answer in stream(messages(), timeout=40):
        saved += sum(len(group.seqs) for group in answer.saved)
except grpc.RpcError as error:
    need(error.code() != grpc.StatusCode.DEADLINE_EXCEEDED, "the machine is too slow")
    ended = f"with {error.code().name}: {error.details()}"
verdict(
    saved == COMMITS, f"{saved} of {COMMITS} commits got a receipt, and the stream ended {ended}"
)
