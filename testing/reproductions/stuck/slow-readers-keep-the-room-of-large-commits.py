"""limits.md: a message keeps its room only while it is "being received", and a slow reader has "8 MiB a stream".

Four gRPC callers each send one message of 100,000 gets on a `ReadStream`, and go through the answers slowly, at
4,000 a second in all. Another caller's commit of 3 MB must be saved within 5 s.
With `many`, 90 callers each send 6,000 gets, and the commit has 1.9 MB. With `control` all read promptly.
"""

import os
import sys
import threading
import time
from contextlib import suppress

import grpc

from rig import TMP, serve, verdict_now
from shardroot import Client, Commit, Error
from shardroot.v1 import read_pb2

CALLERS, GETS, SIZE = (90, 6000, 1_900_000) if "many" in sys.argv else (4, 100_000, 3_000_000)
KEY = b"k" * 298
_, addr = serve(TMP / "store", "--shards", 4, "--memory", "1GiB")
own = Client(addr, timeout=20)
own.commit(Commit().put(1, KEY, os.urandom(4000)).put(2, "k", os.urandom(SIZE)))
get = read_pb2.Read(get=read_pb2.Get(shard=1, key=KEY))
queries = [read_pb2.Query(tag=n, reads=[get]) for n in range(GETS)]
message = read_pb2.ReadBatch(queries=queries).SerializeToString()


def call():
    def requests():
        yield message
        time.sleep(600)

    options = [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", -1)]
    channel = grpc.insecure_channel(addr, options=options)
    with suppress(grpc.RpcError):
        for answers in channel.stream_stream("/shardroot.v1.Store/ReadStream")(requests()):
            time.sleep(0 if "control" in sys.argv else len(answers) * CALLERS / 16e6)


for _ in range(CALLERS):
    threading.Thread(target=call, daemon=True).start()
time.sleep(5)
began = time.monotonic()
try:
    outcome = own.commit(Commit().put(2, "k", os.urandom(SIZE))) and "saved"
except Error as error:
    outcome = repr(error)
took = time.monotonic() - began
verdict_now(
    took < 5 and outcome == "saved",
    f"beside {CALLERS} messages of {len(message)} bytes the commit took {took:.1f} s: {outcome}",
)
