"""A conflict "names the `lane` and `key` that failed" (Q4), and "has the `key` that it is over" (cli.md).

In a held group, a commit deletes a small prefix and one with 40 MiB. It is told to split itself, and
must be told at which. With `control` its conflict is an `add` to a value that is no number.
"""

import sys

from pools import Pool

from rig import run, verdict
from shardroot import Client, Commit, Conflict

pool = Pool(partitions=1).form()
acme = Client(pool.at[1]).group("acme")
for n in range(5):
    acme.commit(Commit().put("c/9", f"f/{n}", bytes(8 << 20)))
run("legal-hold", "set", *pool.at, "--group", "acme", "--name", "case", "--no-wait")
commit = Commit().delete_prefix("c/9", "r/")
if "control" in sys.argv:
    commit.add("c/9", "f/0", 1)
else:
    commit.delete_prefix("c/9", "f/")
try:
    acme.commit(commit)
except Conflict as conflict:
    verdict(conflict.key, f"its key is {conflict.key}: {conflict}")
verdict(True, "it was no conflict")
