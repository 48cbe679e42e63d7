"""limits.md: "A node stays within `--memory` plus 128 MiB".

Twelve gRPC callers each send one `ReadStream` message of 50 queries of 2,000 gets, and read the answers at 1 MB a
second. One whose stream ends with "ask again" does so. The node has 256 MiB, and gets 136 more for bug 1199.
With `control` the same gets are queries of their own.
"""

import os
import sys
import threading
import time
from contextlib import suppress

import grpc

from rig import TMP, peak_mib, serve, verdict_now
from shardroot import Client, Commit
from shardroot.v1 import read_pb2

CALLERS, SECONDS = int(os.environ.get("CALLERS", 12)), int(os.environ.get("SECONDS_", 20))
WIDTH, KEY, BOUND = 1 if "control" in sys.argv else 2000, b"k" * 298, 256 + 128 + 136
node, addr = serve(TMP / "store", "--shards", 4, "--memory", "256MiB")
Client(addr).commit(Commit().put(1, KEY, os.urandom(4000)))
get = read_pb2.Read(get=read_pb2.Get(shard=1, key=KEY))
queries = [read_pb2.Query(tag=n, reads=[get] * WIDTH) for n in range(100_000 // WIDTH)]
message, asked = read_pb2.ReadBatch(queries=queries).SerializeToString(), []


def call():
    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", -1)]
    channel = grpc.insecure_channel(addr, options=[*options, ("grpc.http2.bdp_probe", 0)])
    while True:
        asked.append(1)
        with suppress(grpc.RpcError):
            for answers in channel.stream_stream("/shardroot.v1.Store/ReadStream")(iter([message])):
                time.sleep(len(answers) / 1e6)


for _ in range(CALLERS):
    threading.Thread(target=call, daemon=True).start()
peaks = [time.sleep(SECONDS / 4) or peak_mib(node) for _ in range(4)]
verdict_now(peaks[-1] <= BOUND, f"its peak went {peaks} MiB, of {BOUND}, in {len(asked)} messages")
