"""An invalid commit leaves nothing behind, and other groups' letters arrive soon (Q65, Q274).

An application with a bug gives a message's text of 5 kB as the receiver of its letter, 40,000 times. Each
commit is invalid. Afterwards the node must be idle and within its memory, and another group's letters must
arrive within a second. With `control` the text has 500 bytes, which is invalid too.
"""

import os
import sys
import time

import grpc
from pools import Pool

from rig import lines, memory_mib, need, run, verdict, within
from shardroot.v1 import commit_pb2

pool = Pool(partitions=1).form()
pid, size = pool.children[0].pid, 500 if "control" in sys.argv else 5000
note = [dict(put=dict(key=b"k", value=b"v"))]


def batch(first):
    letters = (
        dict(group=dict(name=b"%d" % n + b"x" * size), ops=note) for n in range(first, first + 100)
    )
    commits = [dict(group=dict(name=b"acme"), send=[it]) for it in letters]
    return commit_pb2.CommitBatch(commits=commits, waits=True).SerializeToString()


def cpu_seconds():
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def delivery_seconds(to):
    letter = {"group": to, "ops": [{"op": "put", "key": "k", "value": "v"}]}
    run("apply", *pool.at, stdin=lines([{"group": "news", "ops": [], "send": [letter]}]))
    began, get = time.monotonic(), lines([{"group": to, "get": {"key": "k"}}])
    within(20, lambda: run("apply", *pool.at, stdin=get)[0]["value"])
    return round(time.monotonic() - began, 1)


need(delivery_seconds("first") < 10, "no letter arrives")
with grpc.insecure_channel(
    pool.addrs[0], [("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1)]
) as channel:
    replies = channel.stream_stream("/shardroot.v1.Store/CommitStream")(
        map(batch, range(0, 40_000, 100))
    )
    verdicts = [
        it.verdict for reply in replies for it in commit_pb2.OutcomeBatch.FromString(reply).unsaved
    ]
need(verdicts == [commit_pb2.VERDICT_INVALID] * 40_000, "not all were invalid")
time.sleep(30)
before = cpu_seconds()
time.sleep(5)
cores, mib = (cpu_seconds() - before) / 5, memory_mib(pid, "VmRSS")
waits = [delivery_seconds(f"u{n}") for n in range(3)]
verdict(
    cores < 0.2 and mib <= 32 + 128 and min(waits) <= 1,
    f"30 s later the node takes {cores:.2f} cores and {mib} MiB of 160, and letters take {waits} s",
)
