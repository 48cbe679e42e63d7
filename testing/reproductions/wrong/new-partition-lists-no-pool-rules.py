"""A pool has a rule. A partition is added and gets a range while another is down. The list must
have the rule, or fail, since keys go on expiring. With `control` no partition is down.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, free_addrs, need, parse, run, spawn, verdict, within

pool = Pool().form()
run("retention", "set", *pool.at, "--groups", "--keys", "m/", "--after", "2s")
home = pool.locate("any")  # the client asks whoever serves this name's position
group = ("--group", pool.group_in(home))
[new] = free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new)
run("cluster", "add-partition", f"z0={new}", "--groups", *pool.at)
if "control" not in sys.argv:
    pool.kill(1 - home)
pool.move("any", 2)
time.sleep(3)
listed = call("retention", "list", *pool.at, "--groups")
run("put", *pool.at, *group, "m/1", "hi")
need(within(30, lambda: run("get", *pool.at, *group, "m/1")[0]["value"] is None), "nothing expires")
rules = parse(listed.stdout)
verdict(
    listed.returncode or rules, f"keys expire, and the list exits {listed.returncode} with {rules}"
)
