"""`caught_up` says that a mirror "has given any snapshot". So no batch may have it while the copy lacks
keys that the store has had throughout.

The partition loses two nodes, and is forced to recover. The mirror starts afresh. With `control` it
loses one, and elects a leader.
"""

import sys
import time

from pools import Pool

from rig import call, need, verdict, within
from shardroot import Client, Commit

KEYS = 5000
pool = Pool(partitions=1, replicas=3).form()
acme, commit = Client(pool.at[1]).group("acme"), Commit()
for number in range(KEYS):
    commit.put("c", f"m/{number}", "x" * 1000)
acme.commit(commit)
mirror, copy, sizes = acme.mirror(), {}, []


def take():
    """One turn of the manual's loop."""
    global copy
    batch = next(mirror)
    for it in batch.updates:
        if it.key is None:
            copy = {at: held for at, held in copy.items() if not it.covers(*at, held[1])}
        else:
            copy[it.group, it.lane, it.key] = it.value, it.version
    sizes.extend([len(copy)] * batch.caught_up)
    return batch.caught_up


need(within(30, take, 0), "it did not catch up")
time.sleep(2)  # So that all three copies have the keys.
if "control" in sys.argv:
    pool.kill(0)
else:
    pool.kill(0, 1)
    force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *pool.at)
    need(within(60, lambda: call(*force).returncode == 0, 1), "it could not be forced")
Client(pool.at[1]).group("acme").commit(Commit().put("c", "last", ""))
need(within(60, lambda: take() and len(copy) == KEYS + 1, 0), "it did not get all keys")
short = [it for it in sizes if it < KEYS]
verdict(
    not short,
    f"{len(short)} batches were caught_up with under {KEYS} keys, the least with {min(sizes)}",
)
