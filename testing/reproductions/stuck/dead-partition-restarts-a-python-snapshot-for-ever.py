"""P198: "A partition that is down holds up only its own groups." Partition 1 is down. A Python
consumer needs longer than its client's timeout to take in the snapshot of partition 0. It resumes
from its cursor if its iterator ends, and must get all those keys. With `control` none is down.
"""

import os
import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Entries, Reset, Unavailable

KEYS = 2000
pool = Pool().form()
group = Client(pool.at[1]).group(pool.group_in(0))
for first in range(0, KEYS, 100):
    commit = Commit()
    for key in range(first, first + 100):
        commit.put("lane", str(key), os.urandom(10_000))
    group.commit(commit)
if "control" not in sys.argv:
    pool.kill(1)

client, cursor, keys, resets = Client(pool.at[1], timeout=3), None, set(), 0
feed, deadline = client.follow(snapshot=True), time.monotonic() + 40
while len(keys) < KEYS and time.monotonic() < deadline:
    try:
        batch = next(feed)
    except Unavailable:
        continue
    except StopIteration:
        feed = client.follow(cursor, snapshot=True)
        continue
    for event in batch.events:
        if isinstance(event, Reset):
            keys, resets = set(), resets + 1
        elif isinstance(event, Entries):
            keys.update(entry.key for entry in event.entries)
            time.sleep(0.003 * len(event.entries))
    cursor = batch.cursor
verdict(len(keys) == KEYS, f"it has {len(keys)} of {KEYS} healthy keys, after {resets} resets")
