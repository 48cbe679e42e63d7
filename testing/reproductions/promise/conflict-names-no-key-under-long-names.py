"""A conflict must name the `lane` and `key` that failed. This commit adds to two counters of one lane,
and one of them holds text. All names are UUIDs. With `control` the group's and the lane's are short.
"""

import sys

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Conflict

ID = "6f1c2d9e-8a47-4b0e-9c55-2f3b7d1e0a64"
name, lane = ("acme", "u/bob") if "control" in sys.argv else (ID, f"u/{ID}")
group, keys = (
    Client(Pool(partitions=1).form().at[1]).group(name),
    [f"unread/chat/{ID}/{it}" for it in ("all", "mentions")],
)
group.commit(Commit().put(lane, keys[1], "none"))
try:
    group.commit(Commit().add(lane, keys[0], 1).add(lane, keys[1], 1))
except Conflict as conflict:
    verdict(
        conflict.key == keys[1].encode(),
        f"the conflict has lane {conflict.lane} and key {conflict.key}",
    )
verdict(False, "the commit was saved")
