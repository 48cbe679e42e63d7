"""One commit within the limits, and one scan, should not stop a node's scans of other shards.

Shard 0 has one message in each of 100,000 conversations, and one commit expires each conversation
by its own pattern. A client then asks for the first key of that shard, and gives up after 2 s. The
node has two cores. A scan of shard 1 must be answered within 5 s.
"""

import os
import random
import time

from rig import TMP, call, lines, need, put, run, serve, verdict, within

COUNT = 100_000
cores = ",".join(map(str, random.sample(sorted(os.sched_getaffinity(0)), 2)))
node, addr = serve(TMP / "store", "--shards", 2, wrap=["taskset", "-c", cores])
run("put", "--addr", addr, "--shard", 1, "other", "x")
saved = run(
    "apply",
    "--addr",
    addr,
    stdin=lines([{"ops": [put(0, f"c/{n}/m/1", "hi") for n in range(COUNT)]}]),
)
expiries = [
    {"op": "expire", "shard": 0, "keys": f"c/{n}/*/", "before_seq": saved[0]["seq"] + 1}
    for n in range(COUNT)
]
call("apply", "--addr", addr, stdin=lines([{"ops": expiries}]))  # refusing it would be fine too


def other_shard_reads():
    return call("scan", "--addr", addr, "--shard", 1, "--timeout", "2s").returncode == 0


need(other_shard_reads(), "scans did not work before the scan")
run("get", "--addr", addr, "--shard", 0, "c/0/m/1")
print(call("scan", "--addr", addr, "--shard", 0, "--limit", 1, "--timeout", "2s").stderr.strip())
started = time.monotonic()
works = within(5, other_shard_reads)
verdict(
    works,
    f"a scan of another shard {'was answered' if works else 'had no answer'} {time.monotonic() - started:.0f} s after the scan was given up",
)
