"""A dump fails only while letters that its group sent may not have arrived (groups.md, 1194).

A quiet group's letter has arrived, and a dump has said so. The receiver then moves, and the sender is
dumped again. Its disk is slow, as many receivers would make it. With `control` nothing moves.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, stop, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1h", partitions=3).form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
stop(pool.children[1])
pool.flags += ("--fsync-delay", "600ms")
pool.start(1)
time.sleep(3)  # The first backups lack the letter, so it is kept.
ops = [{"op": "put", "key": "k", "value": "v"}]
request = {"group": sender, "ops": ops, "send": [{"group": receiver, "ops": ops}]}
run("apply", *pool.at, "--timeout", "60s", stdin=lines([request]))
dump = "dump", *pool.at, "--group", sender
need(within(30, lambda: not call(*dump).returncode), "the letter did not arrive")
if "control" not in sys.argv:
    pool.move(receiver, 2)
time.sleep(10)
done = call(*dump)
verdict(not done.returncode, f"the dump exits {done.returncode}: {done.stderr}")
