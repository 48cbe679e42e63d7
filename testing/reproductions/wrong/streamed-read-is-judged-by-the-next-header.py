"""Q28 and Q35: a read that does not ask for staleness sees every commit that was saved before it.

A gRPC caller has one `ReadStream` to a follower whose syncs are slow. After a saved put it sends a
batch with no `max_stale_micros`, and right behind it another batch that has one.
With `own` the first batch may be stale too, but names the put in `seen_seq` (Q33).
With `control` both batches have the first one's header.
"""

import queue
import signal
import sys
import time

import grpc

from rig import Cluster, need, run, verdict, within
from shardroot.v1 import common_pb2, read_pb2

cluster = Cluster("--memory", "64MiB").form()
slow = (cluster.leader() + 1) % 3
cluster.stop(slow)
cluster.start(slow, flags=["--fsync-delay", "100ms"])
need(within(50, cluster.healthy), "the node did not come back")
MINUTE = 60_000_000


def batch(tag, **header):
    get = read_pb2.Read(get=read_pb2.Get(shard=1, key=b"k"))
    query = read_pb2.Query(tag=tag, reads=[get])
    return read_pb2.ReadBatch(header=common_pb2.Header(**header), queries=[query])


def put(value):
    return run("put", "--addr", cluster.addrs[cluster.leader()], "--shard", 1, "k", value)[0]["seq"]


def attempt(n):
    """What the first batch is told of the key, or None if it is refused."""
    put(f"old{n}")
    sent = queue.Queue()
    channel = grpc.insecure_channel(cluster.addrs[slow])
    stream = channel.stream_stream(
        "/shardroot.v1.Store/ReadStream",
        read_pb2.ReadBatch.SerializeToString,
        read_pb2.AnswerBatch.FromString,
    )(iter(sent.get, None), timeout=20)
    try:
        sent.put(batch(0))
        next(stream)
        leader = cluster.addrs[cluster.leader()]
        # The pause only makes sure that both batches are there when the node next looks.
        cluster.children[slow].send_signal(signal.SIGSTOP)
        seq = run("put", "--addr", leader, "--shard", 1, "k", f"new{n}")[0]["seq"]
        first = dict(seen_seq=seq, max_stale_micros=MINUTE) if "own" in sys.argv else {}
        sent.put(batch(1, **first))
        sent.put(batch(2, **(first if "control" in sys.argv else dict(max_stale_micros=MINUTE))))
        time.sleep(0.05)
        cluster.children[slow].send_signal(signal.SIGCONT)
        reply = next(it for answers in stream for it in answers.replies if it.tag == 1)
        return reply.response.answers[0].value.value.decode() if reply.response.answers else None
    except grpc.RpcError as error:
        return "refused" if error.code() == grpc.StatusCode.INVALID_ARGUMENT else None
    finally:
        cluster.children[slow].send_signal(signal.SIGCONT)
        sent.put(None)
        channel.close()


answers = [it for it in map(attempt, range(8)) if it]
need(len(answers) >= 4, f"only {len(answers)} of 8 reads were answered")
old = [it for it in answers if it.startswith("old")]
verdict(
    not old, f"{len(old)} of {len(answers)} reads missed a put that was saved before they began"
)
