"""More snapshots and dumps stall than a node has room for (bug 1220). Each must then end whole,
with no reset: consumers that made each other start again would never finish.
"""

import os
import time

import grpc
from pools import Pool

import shardroot
from rig import verdict_now
from shardroot.v1 import feed_pb2, groups_pb2

pool = Pool(partitions=1, replicas=1).form()
group = shardroot.Client(pool.at[1]).group("acme")
saved = [(b"%04d" % n, os.urandom(3000 if n % 500 else 1 << 20)) for n in range(1000)]
for start in range(0, len(saved), 50):
    commit = shardroot.Commit()
    for key, value in saved[start : start + 50]:
        commit = commit.put("c", key, value)
    group.commit(commit)


def begin(path, request, reply):
    channel = grpc.insecure_channel(pool.addrs[pool.nodes(0)[0]], [("grpc.http2.bdp_probe", 0)])
    call = channel.unary_stream(f"/shardroot.v1.{path}", response_deserializer=reply.FromString)
    chunks = call(request.SerializeToString(), timeout=300)
    next(chunks)
    return chunks


look = feed_pb2.LookRequest(group={"name": b"acme"}, positions="000000000000-ffffffffffff")
whole = groups_pb2.GroupDumpRequest(group={"name": b"acme"})
snapshots = [begin("Feeds/Snapshot", look, feed_pb2.SnapshotChunk) for _ in range(20)]
dumps = [begin("Groups/Dump", whole, groups_pb2.GroupChunk) for _ in range(20)]
group.commit(shardroot.Commit().delete_range("c", "", None))
time.sleep(3)
streams = [(lane for chunk in it for lane in chunk.lanes) for it in snapshots] + dumps
right = sum(
    [(it.key, it.value) for lane in lanes for it in lane.entries] == saved for lanes in streams
)
verdict_now(right == len(streams), f"{right} of {len(streams)} streams gave every key once")
