"""The source keeps its copy for at least `--linger` (pool.md).

The same move is already under way with the cluster's linger, and the operator asks for an hour.
With `control` none is under way.
"""

import os
import sys

from pools import Pool

from rig import call, kill, lines, need, run, spawn, verdict, within

pool = Pool().form()
group = (*pool.at, "--group", pool.group_in(0))
puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(500).hex()} for n in range(500))
run("apply", *group, stdin=lines({"ops": [it]} for it in puts))


def has(partition, state):
    return any(it["state"] == state for it in run("ranges", *pool.at, "--partition", partition))


if "control" not in sys.argv:
    first = spawn("cluster", "move", *group, "--to", 1, "--move-rate", "100KB")
    need(within(10, lambda: has(1, "incoming")), "no move began")
    kill(first)
done = call("cluster", "move", *group, "--to", 1, "--linger", "1h")
is_dropped = within(12, lambda: not has(0, "sealed"), 0.5)
verdict(done.returncode or not is_dropped, f"exit {done.returncode}; dropped: {is_dropped}")
