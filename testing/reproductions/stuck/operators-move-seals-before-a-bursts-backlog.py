"""A group moves "while it is in use", and its requests "wait, and then go on" (pool.md).

The target's disk is slow. A caller uploads 80 MB within two seconds, just as the move of a group of one
key follows its source. A read must not time out. With `control` the upload comes after the move.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, need, parse, run, spawn, verdict, within
from shardroot import Client, Commit


def upload(_: int) -> None:
    client.commit(Commit().put("", "file", value))
    time.sleep(0.01)


pool, value = Pool().form(), os.urandom(200_000)
group, other = pool.group_in(0), pool.group_in(1)
pool.kill(1)
pool.flags = ("--fsync-delay", "100ms")
pool.start(1)
for name in other, group:
    run("put", *pool.at, "--group", name, "k", "v", "--timeout", "60s")
client = Client(pool.at[1], timeout=120).group(group)
move = spawn("cluster", "move", *pool.at, "--group", group, "--to", 1, stdout=subprocess.PIPE)
need(within(20, lambda: "incoming" in call("ranges", *pool.at).stdout, 0), "nothing moves")
time.sleep(5 if "control" in sys.argv else 0.6)
uploads, failures = ThreadPoolExecutor(4).map(upload, range(400)), []
while move.poll() is None:
    if (read := call("get", *pool.at, "--group", group, "k")).returncode:
        failures.append(read.stdout + read.stderr)
list(uploads)
need(not move.returncode, "the move failed")
pause = parse(move.communicate()[0].decode())[0]["pause_ms"]
verdict(not failures, f"the pause was {pause:.0f} ms. Failed reads: {failures}")
