"""P42: a client asks for the members "also while idle, so it outlives the nodes that it first knew".
Clients are given the three nodes of partition 0, and use a group there. That partition is retired
while they are idle. With `control` they are also given a node of partition 1.
"""

import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Refused, Unknown

pool = Pool("--history", "5s", replicas=3).form()
name, groups = pool.group_in(0), []
# Several, since one whose first request is slow fetches the map.
for _ in range(4):
    time.sleep(1.5)
    groups.append(Client(pool.addrs[: 4 if "control" in sys.argv else 3], timeout=5).group(name))
    groups[-1].commit(Commit().put("lane", "k", "v"))
time.sleep(3)
pool.retire(0)
assert Client(pool.addrs[3]).group(name).get("lane", "k")
for group in groups:
    for _ in range(4):
        try:
            group.commit(Commit().put("lane", "k", "w"))
            break
        except (Refused, Unknown) as error:
            last = error
    else:
        verdict(False, f"4 commits in a row failed in a healthy pool: {last}")
verdict(True, "every client found its group")
