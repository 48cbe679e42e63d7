"""Feeds whose consumers are slow to read their snapshots must leave a node within its memory."""

import os
import sys
import time

from pools import Pool

import shardroot
from rig import peak_mib, run, verdict_now

FEEDS, BOUND_MIB = 150, 32 + 128

pool = Pool(partitions=1, replicas=3).form()
group = shardroot.Client(pool.at[1]).group("acme")
for batch in range(200):
    commit = shardroot.Commit()
    for n in range(50):
        commit = commit.put("c", f"{batch:04}/{n}", os.urandom(3000))
    group.commit(commit)
run("compact", *pool.at, "--group", "acme")

feeds = []
for _ in range(FEEDS):
    feeds.append(iter(group.follow(None, snapshot="control" not in sys.argv)))
    next(feeds[-1])
time.sleep(3)
peak = max(peak_mib(pool.children[n]) for n in pool.nodes(0))
verdict_now(peak <= BOUND_MIB, f"{FEEDS} feeds took a node to {peak} MiB, of {BOUND_MIB}")
