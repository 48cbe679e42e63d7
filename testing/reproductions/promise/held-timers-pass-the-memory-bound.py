"""A node stays within `--memory` plus 128 MiB (limits.md).

Twelve held groups each have 24 pictures of 1 MiB, whose timers fall due together. No commit that a
caller sends is over 1 MiB. With `control` the groups have no hold.
"""

import os
import sys
import time

from pools import Pool

from rig import need, peak_mib, run, verdict, within
from shardroot import Client, Commit

BOUND = 32 + 128
pool = Pool(partitions=1, replicas=3).form()
groups, keys = [f"u/{n}" for n in range(12)], [f"m/{n}" for n in range(24)]
for group in groups * ("control" not in sys.argv):
    run("put", *pool.at, "--group", group, "--lane", "c/9", keys[0], "v")
    run("legal-hold", "set", *pool.at, "--group", group, "--name", "case-114")


def peak() -> int:
    return max(peak_mib(pool.children[n]) for n in pool.nodes(0))


with Client(pool.at[1], timeout=90) as client:
    for group in groups:
        for key in keys:
            client.group(group).commit(Commit().put("c/9", key, os.urandom(1 << 20)))
    need((before := peak()) <= BOUND, f"the puts alone took {before} MiB")
    due = time.monotonic() + 5
    for group in groups:
        commit, left = Commit(), max(1, due - time.monotonic())
        for key in keys:
            commit.delete("c/9", key, after=left)
        client.group(group).commit(commit)
    need(within(90, lambda: not list(client.groups("u/")), 0.5), "the keys did not expire")
verdict(peak() <= BOUND, f"a node took {peak()} MiB of {BOUND}; the puts had taken {before}")
