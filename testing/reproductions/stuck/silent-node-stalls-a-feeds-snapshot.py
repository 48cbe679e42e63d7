"""A feed goes on through failovers, and one lost node of three costs only time (P59, P192).

A pool's partition has three copies. The node that sends a feed's snapshot falls silent half way, as
when its machine loses power. The feed must go on with another copy, or give an error and be resumed.
With `group` the feed is of one group. With `control` the node is killed, which closes its connections.
"""

import os
import re
import signal
import sys
import time

from pools import Pool

from rig import launch, need, verdict
from shardroot import Client, Commit, Entries, Reset, Unavailable

KEYS, WAIT = 3000, 40
pool = Pool(partitions=1, replicas=3).form()
group = Client(pool.at[1]).group("g")
for first in range(0, KEYS, 100):
    commit = Commit()
    for key in range(first, first + 100):
        commit.put("lane", str(key), os.urandom(8000))
    group.commit(commit)
time.sleep(3)


def sender() -> int:
    """The node from which this process has received the most on one connection."""
    text = launch.call(["ss", "-tinpOH"]).stdout
    own = (line for line in text.splitlines() if f"pid={os.getpid()}," in line)
    most = max(own, key=lambda line: sum(map(int, re.findall(r"bytes_received:(\d+)", line))))
    return pool.addrs.index(most.split()[4])


client = Client(pool.at[1], timeout=5)
source = client.group("g") if "group" in sys.argv else client
feed, cursor, keys, errors = source.follow(snapshot=True), None, set(), 0
deadline, is_hit = time.monotonic() + WAIT, False
while len(keys) < KEYS and time.monotonic() < deadline:
    try:
        batch = next(feed)
    except Unavailable:
        feed, errors = source.follow(cursor, snapshot=True), errors + 1
        continue
    for event in batch.events:
        if isinstance(event, Reset):
            keys = set()
        elif isinstance(event, Entries):
            keys.update(entry.key for entry in event.entries)
    cursor = batch.cursor
    if len(keys) > 200 and not is_hit:
        how = signal.SIGKILL if "control" in sys.argv else signal.SIGSTOP
        pool.children[sender()].send_signal(how)
        is_hit = True
need(is_hit and client.group("g").get("lane", "0"), "the partition does not serve")
verdict(
    len(keys) == KEYS,
    f"the feed has {len(keys)} of {KEYS} keys, and gave {errors} errors",
)
