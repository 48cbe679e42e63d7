"""A move pauses a group only briefly, or is refused (pool.md).

Partition 1 was forced to recover on one node, and waits for a second. A group of the healthy
partition 0 is moved there. With `control` the recovery had `--one-copy`.
"""

import sys
import time

from pools import Pool

from rig import call, run, verdict

pool = Pool(replicas=3).form()
at, other = ((*pool.at, "--group", pool.group_in(p)) for p in (0, 1))
run("put", *at, "k", "v")
pool.kill(4, 5)
time.sleep(3)
force = "cluster", "force-recover", "--partition", 1, "--addr", pool.addrs[3], "--accept-data-loss"
run(*force, f"--off={','.join(pool.addrs[4:6])}", *["--one-copy"] * ("control" in sys.argv))
run("get", *other, "k")
moved = call("cluster", "move", *at, "--to", 1, "--timeout", "15s")
done = call("put", *at, "--timeout", "15s", "k", "w")
verdict(not done.returncode, f"move exits {moved.returncode}, put {done.returncode}: {done.stderr}")
