"""`cluster retire` empties a partition (P137), or names what it waits for (1182).

Partition 1 has taken a group from partition 2, which then dies. Partition 0 could take everything.
With `control` partition 2 has dropped its old copy by then.
"""

import sys
import time

from pools import Pool

from rig import call, run, verdict

pool = Pool(partitions=3).form("0s" if "control" in sys.argv else "5m")
group = pool.group_in(2)
run("put", *pool.at, "--group", group, "k", "v")
pool.move(group, 1)
time.sleep(8)
pool.kill(2)
done = call("cluster", "retire", *pool.at, "--partition", 1, "--timeout", "30s")
holds = not done.returncode or "partition 2" in done.stderr
verdict(holds, f"retire exits {done.returncode}: {done.stderr}")
