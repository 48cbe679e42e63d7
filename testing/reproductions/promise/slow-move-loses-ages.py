"""A move must take no more than 1% and a second off an age, also if its target's disk is slow."""

import sys
import time

from pools import Pool

from rig import lines, run, stop, verdict

pool = Pool().form()
group, witness = pool.group_in(0), pool.group_in(0, "w")
stop(pool.children[1])
pool.flags = () if "control" in sys.argv else ("--fsync-delay", "300ms")
pool.start(1)
commit = lines([{"ops": [{"op": "put", "lane": "c", "key": "k", "value": "v"}]}])
for name in group, witness:
    run("apply", *pool.at, "--group", name, stdin=commit)
time.sleep(5)
pool.move(group, 1)
time.sleep(2)
moved, stayed = (
    run("dump", *pool.at, "--group", it, "--ages")[1]["age_s"] for it in (group, witness)
)
# A second more for rounding, and one for each store's own count.
verdict(stayed - moved <= 3, f"the moved key is {moved} s old, and one that stayed {stayed} s")
