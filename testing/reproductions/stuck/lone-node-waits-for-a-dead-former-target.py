"""A lone node that starts waits only for the partitions that share its ranges (failures.md).

A group has moved from partition 0, where its copy lingers, to 1. Partition 1 dies, and 0 restarts.
It must serve its other groups. With `control` nothing has moved.
"""

import sys
import time

from pools import Pool

from rig import call, run, stop, verdict

pool = Pool().form(linger="1h")
stays = "--addr", pool.addrs[0], "--group", pool.group_in(0, "stays")
run("put", *stays, "k", "v")
if "control" not in sys.argv:
    pool.move(pool.group_in(0), 1)
time.sleep(2)
pool.kill(1)
stop(pool.children[0])
pool.start(0)
done = call("get", *stays, "k", "--timeout", "15s")
verdict(not done.returncode, f"the read exits {done.returncode}: {done.stderr}")
