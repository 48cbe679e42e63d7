"""A move ends, by its take or by a cancellation that names its cause (pool.md, 1200).

A group of 6 MB gains 2 MB of rising keys each second, which its slow target can copy.
With `control` the callers write a hundredth of that.
"""

import os
import sys
import time

from pools import Pool

from rig import run, spawn, verdict
from shardroot import Client, Commit

pool = Pool("--history", "8MiB").form()
group, other = pool.group_in(0), pool.group_in(1)
caller = Client(pool.at[1], timeout=60).group(group)
for n in range(60):
    caller.commit(Commit().put("", f"a{n}", os.urandom(100_000)))
pool.kill(1)
pool.flags += ("--fsync-delay", "300ms")
pool.start(1)
run("put", *pool.at, "--group", other, "k", "v", "--timeout", "60s")
move, began, sent = spawn("cluster", "move", *pool.at, "--group", group, "--to", 1), time.time(), 0
while move.poll() is None and time.time() < began + 150:
    commit, sent = Commit(), sent + 1
    for n in range(10):
        commit = commit.put("", f"m{sent:08}x{n}", bytes(200 if "control" in sys.argv else 20_000))
    caller.commit(commit)
    time.sleep(max(0, began + sent / 10 - time.time()))
took = time.time() - began
verdict(move.poll() is not None, f"after {took:.0f} s, the move's exit code is {move.returncode}")
