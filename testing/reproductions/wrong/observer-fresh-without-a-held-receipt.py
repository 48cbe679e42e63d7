"""An observer should not call a root fresh that lacks a commit whose caller has held its receipt
for over a second.

One plain gRPC channel, on a link of 1 MB/s, gets two attachments of 8 MiB and meanwhile commits on
a `CommitStream`. Nothing fails, and nobody hangs up. With `control` it reads nothing. It needs the
Python client's generated messages.
"""

import base64
import os
import queue
import socket
import sys
import threading
import time

import grpc

from rig import TMP, cleanup, free_addrs, need, run, serve, verdict
from shardroot.v1 import commit_pb2, read_pb2

from harness.proxy import Proxy, Throttle, endpoint, hang_up

control = sys.argv[1:] == ["control"]
RATE = 1e6
front, back = free_addrs(2)


def reach(_):
    node = socket.socket()
    # As on a real link, and not loopback's megabytes of buffer.
    node.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    node.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
    node.connect(endpoint(back))
    return node


def slow(link, chunks):
    return Throttle(RATE, slack=0.02)(link, chunks)


Proxy(reach, down=slow, listen=front, ending=hang_up, chunk=1 << 14, no_delay=True)
store = TMP / "store"
serve(store, "--shards", 8, listen=back)
run(
    "put",
    "--addr",
    back,
    "--shard",
    1,
    "photo",
    stdin=base64.b64encode(os.urandom(6 << 20)).decode(),
)
channel = cleanup.enter_context(
    grpc.insecure_channel(
        front, [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
    )
)
encode, batches = lambda message: message.SerializeToString(), queue.Queue()
get = channel.unary_unary("/shardroot.v1.Store/Get", encode, read_pb2.GetResponse.FromString)
outcomes = channel.stream_stream(
    "/shardroot.v1.Store/CommitStream", encode, commit_pb2.OutcomeBatch.FromString
)(iter(batches.get, None))
cleanup.callback(batches.put, None)


def commit(value: str) -> int:
    batches.put(
        commit_pb2.CommitBatch(
            commits=[{"ops": [{"put": {"shard": 2, "key": b"message", "value": value.encode()}}]}]
        )
    )
    return next(outcomes).saved[0].root_seq


commit("first")


def fetch():
    return readings.append(
        get.future(read_pb2.GetRequest(get={"shard": 1, "key": b"photo"}), timeout=40)
    )


worst, seen = 0.0, ""
for attempt in range(3):
    readings: list[grpc.Future] = []
    if not control:
        fetch()
        threading.Timer(1, fetch).start()
    time.sleep(0.5)
    saved = commit(str(attempt))
    held = time.monotonic()
    while (asked := time.monotonic()) < held + 20:
        found = run("get", "--dir", store, "--shard", 2, "message")[0]
        if found["seq"] >= saved:
            break
        if not found["stale"] and asked - held > worst:
            worst, seen = (
                asked - held,
                f"seq {found['seq']}, value {found['value']!r}, stale false, for a receipt of seq {saved}",
            )
        time.sleep(0.05)
    need(
        all(len(it.result().value.value) == 8 << 20 for it in readings),
        "the attachment did not come",
    )
    if worst > 1.3:
        break
verdict(
    worst <= 1.0,
    f"{worst:.1f} s after the caller had its receipt, `get --dir` still gave {seen or 'nothing older'}",
)
