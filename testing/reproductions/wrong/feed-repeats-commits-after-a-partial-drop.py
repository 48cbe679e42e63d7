"""The pool's feed gives each commit once, also while a scattered range's old copy is dropped.

A range of 260 stretches leaves partition 0, and one of its groups comes back.
With `control` it has 250, which one commit can drop.
"""

import hashlib
import sys
import time
from collections import Counter

from pools import Pool

from rig import call, need, run, verdict, within
from shardroot import Client, Commit, GroupChange

pool = Pool()
pool.topology.write_text(pool.topology.read_text().replace("shards = 32", "shards = 65536"))
pool.form(linger="10s")
name = pool.group_in(0)
position = int(hashlib.sha256(name.encode()).hexdigest()[:12], 16)
stretches = range(250 if "control" in sys.argv else 260)
scattered = ",".join(f"{it:012x}-{it:012x}" for it in sorted(position - 2 * n for n in stretches))

client = Client(pool.at[1])
group, cursor = client.group(name), next(iter(client.follow())).cursor
group.commit(Commit().put("lane", "k", "1"))
# The command may give up first, since it sees no progress in empty stretches.
call("cluster", "move", *pool.at, "--range", scattered, "--to", 1)
need(within(400, lambda: pool.locate(name) == 1, 0.5), "the range did not move")
group.commit(Commit().put("lane", "k", "2"))
pool.move(name, 0)
group.commit(Commit().put("lane", "k", "3"))
is_tidy = within(90, lambda: all(it["state"] == "owned" for it in run("ranges", *pool.at)), 1)
need(is_tidy, "the old copies stay")
group.commit(Commit().put("lane", "k", "4"))

values, ends = [], time.monotonic() + 10
for batch in client.follow(cursor):
    values += [int(it.ops[0][1].value) for it in batch.events if isinstance(it, GroupChange)]
    if 4 in values or time.monotonic() > ends:
        break
verdict(values == [1, 2, 3, 4], f"of commits 1 to 4 it gave {values[:9]}, in all {Counter(values)}")
