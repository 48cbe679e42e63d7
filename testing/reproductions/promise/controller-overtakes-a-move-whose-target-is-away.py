"""An operator's moves "come before the cluster's own" (pool.md, 1128).

An operator's slow move is under way. Its target is down for some seconds, while the controller empties
its source. With `control` the target stays up.
"""

import os
import subprocess
import sys
import time

from pools import Pool

from rig import call, need, run, spawn, verdict, within

pool = Pool(partitions=3).form()
group = pool.group_in(0)
for n in range(30):
    run("put", *pool.at, "--group", group, f"k{n}", os.urandom(30_000).hex())
flags = "--group", group, "--to", 2, "--move-rate", "100KB", "--timeout", "60s"
move = spawn("cluster", "move", *pool.at, *flags, stderr=subprocess.PIPE)
need(within(20, lambda: "incoming" in call("ranges", *pool.at).stdout), "nothing moves")
spawn("cluster", "retire", *pool.at, "--partition", 0)
time.sleep(6)
if "control" not in sys.argv:
    pool.kill(2)
    time.sleep(15)
    pool.start(2)
complaint = move.communicate()[1].decode()
need(move.returncode == 0 or "cancelled" in complaint, complaint)
verdict(move.returncode == 0, f"it is in partition {pool.locate(group)}. {complaint}")
