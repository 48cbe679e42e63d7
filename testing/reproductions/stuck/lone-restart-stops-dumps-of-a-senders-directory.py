"""cli.md: a dump of groups fails only "while letters that they sent may not have arrived".

A group has sent a letter to a neighbour, and one to a lone partition. Both have arrived. The lone
node is stopped and started. The sender's directory must soon be dumped again. With `control` there
is no restart.
"""

import sys
import time

from pools import Pool

from rig import call, lines, need, run, stop, verdict, within

pool = Pool().form()
sender, near, far = pool.group_in(0, "s"), pool.group_in(0, "near"), pool.group_in(1, "far")
ops = [{"op": "add", "key": "n", "by": 1}]


def dump():
    pool.return_root(0)
    return call("dump", "--dir", pool.dirs[0], "--groups")


letters = [{"group": it, "ops": ops} for it in (near, far)]
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": ops, "send": letters}]))
need(within(20, lambda: not dump().returncode), "the letters did not arrive")
time.sleep(3)
if "control" not in sys.argv:
    stop(pool.children[1])
    pool.start(1)
run("dump", *pool.at, "--group", far)
began = time.monotonic()
holds = within(400 if "long" in sys.argv else 30, lambda: not dump().returncode)
verdict(holds, f"after {time.monotonic() - began:.0f} s: {dump().stderr or 'it is dumped'}")
