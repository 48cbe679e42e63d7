"""holds.md: under a hold, a commit's "range deletes and expiries may cover 1 GiB" if no pattern has a `*`.

A held chat has 100 old texts, each followed by a newer attachment of 1 MB. Its service deletes the old ones
by retention.md's `delete_range` with `before_seq`. That covers 100 MB, and ends 2 kB.
With `control` the group has no hold.
"""

import os
import sys

from pools import Pool

from rig import run, verdict
from shardroot import Client, Commit, Conflict

pool = Pool(partitions=1).form()
acme, texts = Client(pool.at[1]).group("acme"), Commit()
for n in range(100):
    texts.put("c/9", f"m/{n:03}", "hello")
old = acme.commit(texts).seq
for n in range(100):
    acme.commit(Commit().put("c/9", f"m/{n:03}/file", os.urandom(1_000_000)))
if "control" not in sys.argv:
    run("legal-hold", "set", *pool.at, "--group", "acme", "--name", "case", "--no-wait")
try:
    acme.commit(Commit().delete_range("c/9", "m/", "m0", before_seq=old + 1))
except Conflict as error:
    verdict(False, f"a range of 100 MB that ends 100 short texts was a conflict: {error}")
verdict(not acme.get("c/9", "m/000"), "the old texts were deleted")
