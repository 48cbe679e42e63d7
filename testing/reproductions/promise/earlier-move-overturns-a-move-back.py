"""A move that an operator has overridden with a later one stays overridden.

The target of the first move falls silent, so it cannot be cancelled. The operator moves the group
elsewhere and back, and that succeeds. Then the first target returns.
With `control` the first command has ended.
"""

import os
import signal
import subprocess
import sys
import time

from pools import Pool

from rig import call, kill, need, run, spawn, verdict, within

pool = Pool(partitions=3).form()
group = pool.group_in(0)
for n in range(8):
    run("put", *pool.at, "--group", group, f"k{n}", os.urandom(30_000).hex())
flags = "--group", group, "--to", 2, "--move-rate", "100KB"
move = spawn("cluster", "move", *pool.at, *flags, stderr=subprocess.PIPE)
need(within(20, lambda: "incoming" in call("ranges", *pool.at).stdout), "nothing moves")
pool.children[2].send_signal(signal.SIGSTOP)
pool.move(group, 1)
pool.move(group, 0)
if "control" in sys.argv:
    kill(move)
pool.children[2].send_signal(signal.SIGCONT)
complaint = move.communicate()[1].decode()
time.sleep(3)
verdict(pool.locate(group) == 0, f"it is in partition {pool.locate(group)}. {complaint}")
