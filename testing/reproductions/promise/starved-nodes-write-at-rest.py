"""Overloaded nodes should have come to rest 38 s after their load, as the fleet's rig requires.

Three nodes share one core, and one is paused for a part of the load.
"""

import os
import signal
import time

from rig import Cluster, kill, need, spawn, verdict

cores = os.sched_getaffinity(0)
os.sched_setaffinity(0, {max(cores)})
cluster = Cluster("--fsync-delay", "1ms", shards=4096)
os.sched_setaffinity(0, cores)
cluster.form()
paused = cluster.children[(cluster.leader() + 1) % 3]
load = spawn("bench", "--addr", cluster.addr, "--workload", "customer", "--duration", "60s")
for change in (signal.SIGSTOP, signal.SIGCONT):
    time.sleep(5)
    paused.send_signal(change)
time.sleep(5)
need(load.poll() is None, "the load ended early")
kill(load)


def written():
    def one(child):
        with open(f"/proc/{child.pid}/io") as counts:
            return int(counts.read().split("\nwrite_bytes:")[1].split()[0])

    return sum(map(one, cluster.children.values()))


time.sleep(38)
before = written()
need(before, "the kernel counts no writes here")
time.sleep(5)
verdict(written() == before, f"{written() - before} bytes were written from 38 s after the load")
