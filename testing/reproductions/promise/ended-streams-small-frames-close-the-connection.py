"""A call that the node ends must not take its connection's other calls with it (bug 198).

The node has 300 other connections, all idle. One gRPC channel has a feed, and a stream of small
commits, one in each message. The node stalls for a second. One message of the stream names a wrong
partition, which ends that stream. The feed must go on. With `control` each value has 300 bytes.
With `alone` there are no other connections, and it takes several such streams.
"""

import signal
import socket
import sys
import threading
import time

import grpc

from rig import TMP, need, serve, verdict
from shardroot.v1 import commit_pb2

GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"\0\0\0\4\0\0\0\0\0"
node, addr = serve(TMP / "store", "--shards", 8)
crowd = range(0 if "alone" in sys.argv else 300)
others = [socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))) for _ in crowd]
for other in others:
    other.sendall(GREETING)
time.sleep(0.5)
commit = {"ops": [{"put": {"key": b"k", "value": b"x" * (300 if "control" in sys.argv else 2)}}]}


def messages():
    node.send_signal(signal.SIGSTOP)
    threading.Timer(1, node.send_signal, [signal.SIGCONT]).start()
    header = {"version": 1, "partition": 7}
    yield commit_pb2.CommitBatch(header=header, commits=[commit]).SerializeToString()
    for _ in range(10_000):
        yield commit_pb2.CommitBatch(commits=[commit]).SerializeToString()


channel = grpc.insecure_channel(addr)
feed = channel.unary_stream("/shardroot.v1.Store/Watch")(b"\x12\x010")  # From cursor "0".
next(feed)
for attempt in range(1, 21):
    try:
        list(channel.stream_stream("/shardroot.v1.Store/CommitStream")(messages(), timeout=30))
        need(False, "the stream did not fail")
    except grpc.RpcError as error:
        ended = error.code().name
    try:
        for _ in range(4):
            next(feed)
    except grpc.RpcError as error:
        verdict(False, f"stream {attempt} got {ended}, and the feed died: {error.details()}")
verdict(True, f"the feed outlived 20 streams that got {ended}")
