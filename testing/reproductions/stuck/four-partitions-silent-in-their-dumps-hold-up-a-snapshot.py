"""P198: "A partition that is down holds up only its own groups." A feed takes a snapshot of six
partitions. The four whose dumps are open fall silent, as when their rack loses power. The keys of the
other two must still come. With `control` only three fall silent.
"""

import os
import signal
import sys
import time
from collections import defaultdict

from pools import Pool

from rig import need, verdict
from shardroot import Client, Commit, Entries, Unavailable

KEYS, WAIT = 1000, 40
pool = Pool(partitions=6).form()
groups = [pool.group_in(partition) for partition in range(6)]
writer = Client(pool.at[1])
for group in groups:
    for first in range(0, KEYS, 100):
        commit = Commit()
        for key in range(first, first + 100):
            commit.put("lane", str(key), os.urandom(8000))
        writer.group(group).commit(commit)

client, cursor, keys = Client(pool.at[1], timeout=3), None, defaultdict(set)
feed, began, silent, errors = client.follow(snapshot=True), time.monotonic(), [], 0
while time.monotonic() < began + WAIT:
    try:
        batch = next(feed)
    except Unavailable:
        feed, errors = client.follow(cursor, snapshot=True), errors + 1
        continue
    for event in batch.events:
        if isinstance(event, Entries):
            keys[event.group.decode()].update(entry.key for entry in event.entries)
            time.sleep(0.002 * len(event.entries))
    cursor = batch.cursor
    if not silent and len(keys) >= 4:
        silent = list(keys)[: 3 if "control" in sys.argv else 4]
        for group in silent:
            pool.children[groups.index(group)].send_signal(signal.SIGSTOP)
    if silent and all(len(keys.get(it, ())) == KEYS for it in groups if it not in silent):
        verdict(
            True,
            f"the healthy partitions' keys came in {time.monotonic() - began:.0f} s",
        )
need(silent, "four dumps did not begin")
given = sum(len(keys[it]) for it in groups if it not in silent)
verdict(
    False,
    f"in {WAIT} s, with a timeout of 3 s: {given} healthy keys, and {errors} errors",
)
