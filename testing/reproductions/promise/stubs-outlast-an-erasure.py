"""Deleted space comes back (P57), here after two groups are erased and purged.

One had sent the other 4,000 letters from a lone partition. With `control` they were plain commits.
"""

import sys
import time

from pools import Pool

from rig import lines, need, run, verdict, within

COUNT = 4000
pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
add = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}
commit = add if "control" in sys.argv else {"group": sender, "ops": [], "send": [add]}
run("apply", *pool.at, stdin=lines([commit] * COUNT))
get = "get", *pool.at, "--group", receiver, "n"
need(within(60, lambda: run(*get)[0]["value"] == str(COUNT), 0.2), "the letters did not come")
time.sleep(3)
for group in sender, receiver:
    run("erase", *pool.at, "--group", group)
run("compact", *pool.at, "--group", receiver, "--purge")
left = sum(it.stat().st_size for it in pool.dirs[1].glob("tables/*"))
verdict(left < 4 * COUNT, f"the receiver's partition keeps {left} bytes of tables")
