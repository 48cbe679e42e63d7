"""A group moves "while it is in use" (P118).

The group has some megabytes, and its callers write more than a target with a slow disk can copy.
With `control` they write a tenth of that.
"""

import os
import subprocess
import sys
import time

from pools import Pool

from rig import lines, need, run, spawn, verdict

pool = Pool().form()
group, other = pool.group_in(0), pool.group_in(1)
puts = ({"op": "put", "key": f"old{n}", "value": os.urandom(5000).hex()} for n in range(600))
run("apply", *pool.at, "--group", group, stdin=lines({"ops": [it]} for it in puts))
pool.kill(1)
pool.flags = ("--fsync-delay", "100ms")
pool.start(1)
run("put", *pool.at, "--group", other, "k", "v", "--timeout", "60s")
writer = spawn("apply", *pool.at, "--group", group, stdin=subprocess.PIPE)
keys = range(200 if "control" in sys.argv else 2000)
commit = lines([{"ops": [{"op": "put", "key": f"k{n}", "value": "v"} for n in keys]}]).encode()
move, until = spawn("cluster", "move", *pool.at, "--group", group, "--to", 1), time.time() + 45
while move.poll() is None and time.time() < until:
    writer.stdin.write(commit)
    writer.stdin.flush()
    time.sleep(0.1)
need(not move.returncode, "the move failed")
verdict(move.returncode == 0, f"the move ended within 45 s: {move.returncode == 0}")
