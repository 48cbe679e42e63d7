"""A Python client should follow an election in one partition, whatever other partitions' machines
do. Here it has used six partitions. Five of them have one silent follower each (paused), and all
still serve. The sixth loses its leader, and elects another within a second or two. A commit that is
made just then should be saved, as `put` is.

All settings are the defaults. With `control` no follower is paused.
"""

import os
import signal
import sys
import threading
import time

import shardroot
from rig import Cluster, call, need, verdict

cluster = Cluster("--memory", "64MiB", partitions=6).form()
client = shardroot.Client(cluster.addr)
partitions = [client.partition(p) for p in range(6)]
for partition in partitions:
    partition.commit(shardroot.Commit().put(0, "k", "before"))
leaders = [cluster.addrs.index(partition.info().leader) for partition in partitions]
if sys.argv[1:] != ["control"]:
    for p in range(5):
        cluster.children[next(n for n in range(3 * p, 3 * p + 3) if n != leaders[p])].send_signal(
            signal.SIGSTOP
        )
time.sleep(float(os.environ.get("GAP", 10)))
for partition in partitions:
    partition.commit(shardroot.Commit().put(0, "k", "all partitions serve"))

cluster.kill(leaders[5])
began, rust = time.monotonic(), []


def put_too():
    return rust.extend(
        [
            call(
                "put",
                "--addr",
                ",".join(cluster.addrs[15:]),
                "--partition",
                5,
                "--shard",
                0,
                "r",
                "v",
            ).returncode,
            time.monotonic() - began,
        ]
    )


(thread := threading.Thread(target=put_too)).start()
try:
    outcome = partitions[5].commit(shardroot.Commit().put(0, "k", "after"))
except shardroot.Error as error:
    outcome = error
took = time.monotonic() - began
thread.join()
need(rust[0] == 0 and rust[1] < 10, "the partition did not elect a leader in time")
verdict(
    isinstance(outcome, shardroot.Receipt) and took < rust[1] + 5,
    f"`put` was saved {rust[1]:.1f} s after the kill; Python's commit ended after {took:.1f} s as {outcome!r}",
)
