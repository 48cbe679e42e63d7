"""An erased group's name leaves the files, even of a partition that it moved away from.

A group sends a letter, and moves alone. Its source drops it, and keeps the rest of its range. Then it is
erased and purged.
"""

import subprocess

from pools import Pool

from rig import lines, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "forgettablesender"), pool.group_in(1, "r")
letter = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))
need(within(30, lambda: run("get", *pool.at, "--group", receiver, "n")[0]["value"]), "no letter")
pool.move(sender, 1)
need(within(60, lambda: all(it["state"] == "owned" for it in run("ranges", *pool.at))), "no drop")
run("erase", *pool.at, "--group", sender)
run("compact", *pool.at, "--group", sender, "--purge")
found = subprocess.run(["grep", "-rla", sender, pool.dirs[0]], capture_output=True, check=False)
verdict(not found.stdout, f"its name is in {found.stdout.decode().split()}")
