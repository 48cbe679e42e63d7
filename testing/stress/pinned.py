"""Nodes and a load on four cores, for the scripts here. Those compare timings, so CI runs none.

Each exits 0 if its fault is gone, 1 if it is there, and 2 if it cannot tell. Run one at a time, on
quiet cores, with `TMPDIR` on tmpfs and `testing/reproductions` in `PYTHONPATH`.
"""

import os
import subprocess

from pools import Pool

from rig import Json, need, run, spawn

# One for each copy, and one for the load.
CORES = sorted(os.sched_getaffinity(0))[-4:]
need(len(CORES) == 4, "this needs four cores")


def on(*cores: int) -> list[str]:
    """What comes before a command to hold it to those of `CORES`."""
    return ["taskset", "-c", ",".join(str(CORES[it]) for it in cores)]


class PinnedPool(Pool):
    def __init__(self, partitions: int = 1, name: str = "pool") -> None:
        flags = ("--fsync-delay", "1ms", "--history", "256MiB")
        super().__init__(*flags, partitions=partitions, replicas=3, name=name)

    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = ("--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n])
            self.children[n] = spawn("serve", *where, *self.flags, wrap=on(n % 3))

    def leader(self, partition: int = 0) -> int:
        nodes = run("cluster", "status", *self.at)[0]["partitions"][partition]["nodes"]
        return next(self.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader")

    def bench(self, *flags: object) -> subprocess.Popen[bytes]:
        """The customer's load, in an open loop. It prints a line each second, and then totals."""
        words = ("bench", *self.at, "--workload", "customer", *flags)
        return spawn(*words, wrap=on(3), stdout=subprocess.PIPE)


def totals(lines: list[Json]) -> Json:
    found = [it for it in lines if "commits_per_s" in it and "second" not in it]
    need(found, "the load failed")
    return found[-1]
