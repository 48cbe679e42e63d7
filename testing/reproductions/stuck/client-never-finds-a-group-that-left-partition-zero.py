"""P102: any node's address leads to any group. A client has used one group. Another, which it has
never used, moves off partition 0, and partition 0 later goes down. The client must reach that group
in its healthy partition, at the latest after one timeout. With `control` it moves off partition 1,
and that goes down.
"""

import sys

from pools import Pool

from rig import call, need, verdict, within
from shardroot import Client, Commit, Refused, Unknown

source = 1 if "control" in sys.argv else 0
pool = Pool(partitions=3).form()
group, client = pool.group_in(source), Client(pool.at[1], timeout=4)
client.group(pool.group_in(2)).commit(Commit().put("lane", "k", "v"))
pool.move(group, 2)
pool.kill(source)
fresh = ("put", *pool.at, "--group", group, "--timeout", "2s", "k", "v")
need(within(40, lambda: call(*fresh).returncode == 0), "no new client reaches the group")
for attempt in range(1, 9):
    try:
        client.group(group).commit(Commit().put("lane", "k", "v"))
        verdict(attempt <= 2, f"commit {attempt} was saved")
    except (Refused, Unknown) as error:
        last = error
verdict(False, f"8 commits in a row failed, though partition 2 serves the group: {last}")
