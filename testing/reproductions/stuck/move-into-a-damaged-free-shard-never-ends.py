"""Beside damage "other shards go on" (guarantees.md), and a move ends or is cancelled (pool.md).

A lone partition has lost the log of a shard that no range uses, and has many sound free ones. A
group is moved there. With `control` the log stays.
"""

import os
import sys

from pools import Pool

from rig import lines, need, run, spawn, stop, verdict, within

pool = Pool().form()
name = pool.group_in(0)
group = (*pool.at, "--group", name)
puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(500).hex()} for n in range(300))
run("apply", *group, stdin=lines({"ops": [it]} for it in puts))
pool.move(name, 1)
run("cluster", "move", *group, "--to", 0, "--linger", "5s")
stop(pool.children[1])
if "control" not in sys.argv:
    max(pool.dirs[1].glob("logs/*.log"), key=lambda it: it.stat().st_size).unlink()
pool.start(1)
ranges = ("ranges", *pool.at, "--partition", 1)
need(within(30, lambda: all(it["state"] == "owned" for it in run(*ranges)), 0.5), "no drop")
mover = spawn("cluster", "move", *group, "--to", 1, "--timeout", "5s")
within(25, lambda: mover.poll() is not None)
verdict(mover.poll() == 0, f"after 25 s, `cluster move --timeout 5s` has exit {mover.poll()}")
