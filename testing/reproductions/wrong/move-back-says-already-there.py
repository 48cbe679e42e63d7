"""`cluster move --to P` that exits 0 must leave the group in P (P121, P122, P69).

An operator starts a move to partition 1, interrupts the command, and moves the group back to 0. That
must fail and name the move under way, or end it. With `control` the first move has ended.
"""

import sys
import time

from pools import Pool

from rig import call, kill, lines, need, run, spawn, verdict, within

pool = Pool().form()
name = pool.group_in(0)
puts = ({"op": "put", "lane": "l", "key": f"k{n}", "value": "v" * 2000} for n in range(300))
run("apply", *pool.at, stdin=lines([{"group": name, "ops": list(puts)}]))


def is_moving() -> bool:
    return "incoming" in call("ranges", *pool.at).stdout


move = "cluster", "move", *pool.at, "--group", name
first = spawn(*move, "--to", 1, "--move-rate", "100kB")
need(within(20, is_moving), "the move did not begin")
kill(first)
if "control" in sys.argv:
    need(within(40, lambda: not is_moving()), "the move did not end")
back = call(*move, "--to", 0)
need(within(40, lambda: not is_moving()), "the move did not end")
time.sleep(1)
where = pool.locate(name)
verdict(
    back.returncode or where == 0,
    f"the move to 0 exits {back.returncode} with {back.stdout}, and the group ends in {where}",
)
