"""Known fault K4. After a planned switch a client is far from its leader, and must still carry its load.

One client sends the customer's 25,000 commits a second, with their reads, from 80 ms away. No request may
fail. With `control` four clients share that load. It needs four cores, and an optimized build.
"""

from isolation import isolate

isolate(network=True)

import sys

from pools import Pool

from rig import call, need, parse, spawn, system, verdict_now

from harness.regions import World


class Roomy(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory=2GiB", "--history=64MiB")


system("ip", "link", "set", "lo", "up")
world = World(round_trip=0.08)
pool = Roomy(partitions=1).form()
world.claim(world.home, pool.addrs)
words = "bench", *pool.at, "--workload=customer", "--groups=1000", "--rate=25000", "--duration=12s"
with world.west.inside():
    rows = parse(call(*words, "--connections", 4 if "control" in sys.argv else 1).stdout)
seconds = [it for it in rows if "second" in it]
need(len(seconds) > 10, "the load did not run")
errors = sum(it["errors"] for it in seconds)
verdict_now(not errors, f"{errors} requests failed")
