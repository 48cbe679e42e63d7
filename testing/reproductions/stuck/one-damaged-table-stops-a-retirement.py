"""Beside damage "other shards go on" (guarantees.md), and `cluster retire` empties a partition.

One table of a lone partition is garbled, and the operator retires it. Its sound ranges must leave.
With `control` nothing is garbled.
"""

import os
import sys

from pools import Pool

from rig import call, lines, run, stop, verdict, within

pool = Pool().form()
harmed, sound = pool.group_in(0, "a"), pool.group_in(0, "b")
pool.move(harmed, 1)  # So that it has a range of its own.
pool.move(harmed, 0)
puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(500).hex()} for n in range(300))
run("apply", *pool.at, "--group", harmed, stdin=lines({"ops": [it]} for it in puts))
run("put", *pool.at, "--group", sound, "k", "v")
run("compact", *pool.at, "--group", harmed)
stop(pool.children[0])
if "control" not in sys.argv:
    table = max(pool.dirs[0].glob("tables/*"), key=lambda it: it.stat().st_size)
    os.pwrite(os.open(table, os.O_RDWR), os.urandom(64), table.stat().st_size // 2)
pool.start(0)
run("get", *pool.at, "--group", sound, "k")


def served():
    return sum(it["state"] == "owned" for it in run("ranges", *pool.at, "--partition", 0))


before, done = served(), call("cluster", "retire", *pool.at, "--partition", 0, "--timeout", "15s")
within(20, lambda: served() <= 1, 0.5)
verdict(served() <= 1, f"{served()} of {before} ranges stay: {done.stderr}")
