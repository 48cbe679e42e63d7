"""P127: the source drops its copy only once the move is older than `--linger`.

A group moves from 0 to 1 with a linger of a day. While it moves on to 2, the lone node of 1 restarts,
which cancels that move. Partition 0 must keep its copy. With `control` nothing restarts. It takes
six minutes.
"""

import sys
import time

from pools import Pool

from rig import call, lines, need, run, spawn, verdict, within

pool = Pool(partitions=3).form(linger="1d")
name = pool.group_in(0)
puts = [{"op": "put", "lane": "l", "key": f"k{n}", "value": "v" * 2000} for n in range(300)]
run("apply", *pool.at, stdin=lines([{"group": name, "ops": puts}]))
pool.move(name, 1)
began = time.monotonic()


def lingers() -> bool:
    return any(it["partition"] == 0 and it["state"] != "owned" for it in run("ranges", *pool.at))


spawn("cluster", "move", *pool.at, "--group", name, "--to", 2, "--move-rate", "100kB")
need(within(20, lambda: "incoming" in call("ranges", *pool.at).stdout), "no move began")
need(lingers(), "there is no copy")
if "control" not in sys.argv:
    pool.kill(1)
    pool.start(1)
    time.sleep(5)
is_gone = within(345, lambda: not lingers(), 3)
verdict(not is_gone, f"after {time.monotonic() - began:.0f} s the copy is gone: {is_gone}")
