"""A commit that changes no shards "writes zero bytes and makes zero fsyncs" (the brief). `skip_unchanged` "drops each
`put`, `delete` and `add` that would leave its key as it is" (cli.md), and a timer on an absent key "does nothing".

A `delete` with `after` names an absent key, as a second read receipt of a message that has gone does.
With `control` the delete has no `after`.
"""

import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit

pool = Pool(partitions=1, replicas=3).form()
group = Client(pool.at[1]).group("g")
first = group.commit(Commit().put("c/9", "kept", "v", expire_after=9999))
time.sleep(3)


def files():
    return {
        it: it.stat().st_mtime_ns
        for part in ("logs", "commits")
        for it in (pool.dirs[0] / part).iterdir()
    }


before, after = files(), None if "control" in sys.argv else 60
for _ in range(5):
    last = group.commit(Commit(skip_unchanged=True).delete("c/9", "absent", after=after))
time.sleep(0.3)
changed = [it.name for it, now in files().items() if before.get(it) != now]
verdict(
    not changed,
    f"five commits that change nothing raised the seq by {last.seq - first.seq}, and wrote {changed}",
)
