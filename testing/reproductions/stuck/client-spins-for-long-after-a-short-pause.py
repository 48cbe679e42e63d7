"""Pausing a node "costs time" (guarantees.md), and a client "fails the excess at once, so that the rest stay fast".

A client on one core sends 7,000 chat commits and 35,000 reads a second. Half of the messages disappear after
3 s. The node's syncs take 25 ms, and it is paused for 4 s, once.
After that the client must not go whole seconds with no commit saved,
while the node answers a second client at once. With `control` no message has a timer.
"""

import os
import signal
import subprocess
import sys
import time

from pools import Caller, Pool

from rig import need, parse, spawn, verdict

cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 2, "this needs two cores")


class PlacedPool(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            on_one_core = "taskset", "-c", cores[n > 0 and len(cores) > 2]
            self.children[n] = spawn(
                "serve", *where, "--memory", "512MiB", "--fsync-delay", "25ms", wrap=on_one_core
            )


pool = PlacedPool(partitions=1, shards=4096).form()
load = ["--groups", 10000, "--workload", "customer", "--rate", 7000, "--duration", "35s"]
load += ["--expire-after", "3s"] * ("control" not in sys.argv)
bench = spawn("bench", *pool.at, *load, wrap=["taskset", "-c", cores[-1]], stdout=subprocess.PIPE)
other, began = Caller(*pool.at, "--group", "other"), time.monotonic()
time.sleep(7)
pool.children[0].send_signal(signal.SIGSTOP)
time.sleep(4)
pool.children[0].send_signal(signal.SIGCONT)
time.sleep(2)
longest = 0.0
while time.monotonic() < began + 33:
    sent = time.monotonic()
    need(
        "seq" in other.ask({"ops": [{"op": "add", "key": "n", "by": 1}]}), "the other client failed"
    )
    longest = max(longest, time.monotonic() - sent)
    time.sleep(0.2)
saved = [it["commits"] for it in parse(bench.communicate()[0].decode())[:-1]]
print("commits saved in each second:", saved)
need(sum(saved[:6]) > 6 * 5250, "this machine cannot carry the load")
idle = saved[13:33].count(0)
verdict(
    idle < 3,
    f"after the pause the client saved nothing in {idle} of 20 seconds, and another waited {longest:.2f} s at most",
)
