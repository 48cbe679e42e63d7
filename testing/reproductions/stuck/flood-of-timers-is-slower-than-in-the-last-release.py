"""300,000 timers of one group fall due together. They must be gone within half as long again as under
SHARDROOT_PREVIOUS. With `control` both runs are of that release.
"""

import sys
import time

from pools import Pool

import rig
from rig import need, spawn, verdict, within
from shardroot import Client, Commit


class LargePool(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", "1GiB")


def flood(name: str) -> float:
    pool = LargePool(partitions=1, shards=256, name=name).form()
    group, due = Client(pool.at[1], timeout=100).group("acme"), time.monotonic() + 25
    for part in range(30):
        commit, left = Commit(), due - time.monotonic()
        need(left > 1, "the timers took too long to set")
        for n in range(10_000):
            commit.put("c/9", f"m/{part}/{n}", "v", expire_after=left)
        group.commit(commit)
    group.commit(Commit().put("c/9", "last", "v", expire_after=due + 0.5 - time.monotonic()))
    time.sleep(due + 1 - time.monotonic())
    need(within(200, lambda: not group.get("c/9", "last")), "the flood does not end")
    took = time.monotonic() - due
    pool.kill()
    return took


own = rig.use_previous_release()
before = flood("before")
if "control" not in sys.argv:
    rig.BIN = own
now = flood("now")
verdict(now < 1.5 * before, f"they took {now:.1f} s, and {before:.1f} s under the last release")
