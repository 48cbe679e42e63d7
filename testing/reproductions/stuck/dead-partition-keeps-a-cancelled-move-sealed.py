"""After `--cancel` the source serves again (P126), and other partitions share nothing with it (P72).

Partition 0 has lately given eleven groups to partition 2, which then hangs. A move of another group from
0 to 1 is cancelled just as it is sealed. Both are healthy, so the group must be served again within
20 s. With `control` partition 2 lives.
"""

import signal
import sys
import time
from hashlib import sha256

from pools import Pool

from rig import call, need, run, spawn, verdict, within

pool = Pool(partitions=3).form(linger="5m")
names = (pool.group_in(0, f"g{n}-") for n in range(12))
*others, name = sorted(names, key=lambda it: sha256(it.encode()).digest())
for other in others:
    pool.move(other, 2)
run("put", *pool.at, "--group", name, "k", "v")
pool.kill(0)
pool.flags = ("--fsync-delay", "2s")
pool.start(0)
run("get", *pool.at, "--group", name, "--timeout", "90s", "k")
if "control" not in sys.argv:
    pool.children[2].send_signal(signal.SIGSTOP)

move = "cluster", "move", "--addr", pool.addrs[1], "--group", name, "--to", 1
spawn(*move)
time.sleep(1)
need(within(5, lambda: not call(*move, "--cancel").returncode), "the move was not cancelled")
time.sleep(4)
began = time.monotonic()
read = call("get", *pool.at, "--group", name, "--timeout", "20s", "k")
verdict(not read.returncode, f"a read took {time.monotonic() - began:.0f} s: {read.stderr}")
