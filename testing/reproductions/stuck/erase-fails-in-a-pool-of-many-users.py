"""With a group for each user, "one command deletes a user" (holds.md).

A partition has five million users with one small key each, and no letters. One is erased, and again
as the error advises. With `control` it has a thousand.
"""

import subprocess
import sys
import time

from pools import Pool

from rig import call, need, spawn, verdict

USERS = 1000 if "control" in sys.argv else 5_000_000
pool = Pool(partitions=1, shards=256).form()
loader = spawn("apply", *pool.at, stdin=subprocess.PIPE)
assert loader.stdin
for n in range(USERS):
    loader.stdin.write(b'{"group":"u/%d","ops":[{"op":"put","key":"m/1","value":"hi"}]}\n' % n)
loader.stdin.close()
need(not loader.wait(), "the users were not saved")

times = []
for _ in range(2):
    began = time.monotonic()
    done = call("erase", *pool.at, "--group", "u/7")
    times.append(round(time.monotonic() - began, 1))
    if not done.returncode:
        break
need(not call("get", *pool.at, "--group", "u/8", "m/1").returncode, "the partition is down")
verdict(
    not done.returncode, f"erase took {times} s, and exits with {done.returncode}: {done.stderr}"
)
