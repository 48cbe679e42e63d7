"""Q274: "A node stays within `--memory` plus 128 MiB".

Each of 1.5 million lanes gets one message, and then one `expire`. `control` sends a `delete_range` with
the same `before_seq` instead. The node then rests, and is restarted.
With `young`, no message is old enough to go.
"""

import sys
import time

from pools import Pool

from rig import lines, memory_mib, need, peak_mib, run, spawn, verdict

LANES, STEP, MEMORY = 1_500_000, 2000, 128


class Roomy(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", f"{MEMORY}MiB")


def trim(lane: str, seq: int) -> dict[str, object]:
    if "control" in sys.argv:
        return dict(op="delete_range", lane=lane, prefix="m/", before_seq=seq)
    return dict(op="expire", lane=lane, keys="m/", before_seq=seq)


def apply(commits: list[list[dict[str, object]]]) -> int:
    results = run("apply", *pool.at, stdin=lines([dict(group="acme", ops=it) for it in commits]))
    need(all("seq" in it for it in results), "a commit has failed")
    return results[-1]["seq"]


pool = Roomy(partitions=1, shards=64).form()
for first in range(0, LANES, 10 * STEP):
    chunks = [[f"c/{at + n}" for n in range(STEP)] for at in range(first, first + 10 * STEP, STEP)]
    seq = apply([[dict(op="append", lane=it, prefix="m/", value="x") for it in c] for c in chunks])
    apply([[trim(it, 2 if "young" in sys.argv else seq + 1) for it in chunk] for chunk in chunks])
time.sleep(15)
peak, rested = peak_mib(pool.children[0]), memory_mib(pool.children[0].pid, "VmRSS")
pool.kill(0)
pool.start(0)
time.sleep(8)
again, bound = peak_mib(pool.children[0]), MEMORY + 128
verdict(
    max(peak, again) <= bound,
    f"the peak is {peak} MiB, {rested} at rest and {again} after a restart; the bound is {bound}",
)
