"""feeds.md: a feed of all groups gives "each group's keys", and goes on from its cursor.

Partition 1's positions lie in 11,000 stretches, as the ranges of a pool that has grown by moves do. Here 44 moves
make them. A consumer saves its cursor once it has partition 0's snapshot, and resumes. It must get partition 1's
keys. With `control` there are 440 stretches.
"""

import signal
import sys
import time

from pools import Pool

from rig import need, run, verdict_now
from shardroot import Client, Commit, Entries, Error

EACH = 10 if "control" in sys.argv else 250
pool = Pool(partitions=2, replicas=3, shards=256).form()
here, there = pool.group_in(0), pool.group_in(1)
for found in [it for it in run("ranges", *pool.at) if it["partition"] == 0][:44]:
    first = int(found["positions"][:12], 16)
    stretches = (f"{first + 2 * n:012x}-{first + 2 * n:012x}" for n in range(EACH))
    run("cluster", "move", *pool.at, "--range", ",".join(stretches), "--to", 1)
client = Client(pool.at[1])
for name in here, there:
    client.group(name).commit(Commit().put("", "k", "v"))


def signal_all(what: signal.Signals) -> None:
    for n in pool.nodes(1):
        pool.children[n].send_signal(what)


def groups_in(batch: object) -> set[str]:
    return {it.group.decode() for it in batch.events if isinstance(it, Entries)}


signal_all(signal.SIGSTOP)  # Only so that partition 0's snapshot comes first.
heard, cursor, began = set(), None, time.monotonic()
try:
    for batch in client.follow(None, snapshot=True):
        heard, cursor = heard | groups_in(batch), batch.cursor
        if time.monotonic() > began + 3:
            break
except Error as error:
    print("the first feed failed:", error)
signal_all(signal.SIGCONT)
need(heard == {here}, f"the first feed gave {heard}")
client.group(there).get("", "k")
failures = []
for _ in range(3):
    try:
        for batch in Client(pool.at[1]).follow(cursor, snapshot=True):
            if there in groups_in(batch):
                verdict_now(True, f"the snapshot ended, from a cursor of {len(cursor)} bytes")
            need(not batch.caught_up, "it has caught up without that group")
    except Error as error:
        failures.append(f"{type(error).__name__}: {error}")
verdict_now(False, f"3 of 3 resumed feeds failed: {failures[-1]}")
