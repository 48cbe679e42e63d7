"""An operator's moves "come before the cluster's own" (pool.md, 1128).

The controller empties a partition that has a slow disk. An operator moves a group of the range whose
seal is just being saved. With `control` the group is in another range.
"""

import hashlib
import itertools
import sys
import time

from pools import Pool

from rig import call, need, run, spawn, verdict, within


def ranges(state: str) -> list[dict]:
    return [it for it in run("ranges", *pool.at) if it["state"] == state]


pool = Pool(partitions=3).form()
first = pool.group_in(0)
pool.kill(0)
pool.flags = ("--fsync-delay", "1s")
pool.start(0)
run("put", *pool.at, "--group", first, "k", "v", "--timeout", "60s")
spawn("cluster", "retire", *pool.at, "--partition", 0)
need(within(40, lambda: ranges("incoming"), 0.01), "nothing moves")
rival = ranges("incoming")[0]
others = [it for it in ranges("owned") if it["positions"] != rival["positions"]]
low, high = (others[0] if "control" in sys.argv else rival)["positions"].split("-")
names = (f"g{n}" for n in itertools.count())
group = next(it for it in names if low <= hashlib.sha256(it.encode()).hexdigest()[:12] <= high)
time.sleep(0.4)
need(not ranges("sealed"), "the seal came too soon")
move = call("cluster", "move", *pool.at, "--group", group, "--to", rival["partition"])
need(move.returncode == 0 or "cancelled" in move.stderr, move.stderr)
verdict(move.returncode == 0, f"the move exits {move.returncode}: {move.stderr}")
