"""Under holds "other groups' commits do no more work" (holds.md), and a partition may have 4,096.

Partition 0 takes 2,000 commits a second. Groups of 30 MB move there, two before it has 3,000 holds and
one after. No held group is used. The last move must not make the commits wait far longer than the others.
With `control` no hold is set.
"""

import bisect
import hashlib
import itertools
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, lines, need, parse, run, spawn, verdict

from harness import usage


class RoomyPool(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", "256MiB")


pool = RoomyPool(partitions=2, shards=4096).form()
ranges = sorted((it["positions"][:12], it["partition"]) for it in run("ranges", *pool.at))


def groups(partition: int, count: int, stem: str) -> list[str]:
    def is_there(name: str) -> bool:
        position = hashlib.sha256(name.encode()).hexdigest()[:12]
        return ranges[bisect.bisect(ranges, (position, 9)) - 1][1] == partition

    return list(
        itertools.islice(filter(is_there, (f"{stem}{n}" for n in itertools.count())), count)
    )


def move_under_load(group: str) -> tuple[dict, float]:
    def messages(n: int) -> list[dict]:
        return [
            {"op": "put", "key": f"m/{n}/{at}", "value": os.urandom(50).hex()} for at in range(100)
        ]

    run("apply", *pool.at, stdin=lines({"group": group, "ops": messages(n)} for n in range(2500)))
    load = "--groups", 200, "--rate", 2000, "--reads", 2, "--connections", 8, "--duration", "5s"
    bench = spawn("bench", *pool.at, "--partition", 0, *load, stdout=subprocess.PIPE)
    time.sleep(1)
    before = usage.cpu_seconds(pool.children[0].pid)
    pool.move(group, 0)
    return parse(bench.communicate()[0].decode())[-1], usage.cpu_seconds(
        pool.children[0].pid
    ) - before


*early, last = groups(1, 3, "big")
before = min(map(move_under_load, early), key=lambda it: it[0]["p50_ms"])
need(before[0]["p50_ms"] < 30, "this machine cannot carry the load")
with ThreadPoolExecutor(2) as threads:
    held = groups(0, 0 if "control" in sys.argv else 3000, "held")
    keys = lines({"group": it, "ops": [{"op": "put", "key": "k", "value": ""}]} for it in held)
    run("apply", *pool.at, stdin=keys)
    sets = threads.map(
        lambda it: call("legal-hold", "set", *pool.at, "--group", it, "--name", "c"), held
    )
    need(all(it.returncode == 0 for it in sets), "a hold was not set")
after = move_under_load(last)
figures = [
    f"a median of {it['p50_ms']:.0f} ms, a p99 of {it['p99_ms']:.0f} and {cpu:.1f} s of the node's CPU"
    for it, cpu in (after, before)
]
# Noise alone raises only the waits.
verdict(
    after[0]["p50_ms"] < 4 * before[0]["p50_ms"] or after[1] < 1.3 * before[1],
    ", against ".join(figures),
)
