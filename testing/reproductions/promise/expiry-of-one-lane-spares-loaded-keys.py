"""The manual's way to expire one lane should remove every key that is at least so old. Here a key that
was written 8 s ago has been through the recipe for one group since. With `control` it has not.
"""

import sys
import time

from pools import Pool

from rig import call, need, run, verdict
from shardroot import Client, Commit

pool = Pool(partitions=1).form()
acme = (*pool.at, "--group", "acme")
run("put", *acme, "--lane", "c/9", "m/1", "old")
time.sleep(8)
dump = call("dump", *acme, "--ages").stdout
if "control" not in sys.argv:
    run("erase", *acme)
    run("load", *acme, "--overwrite", stdin=dump)
age = run("dump", *acme, "--ages")[1]["age_s"]
need(age >= 6, "the key has lost its age")
with Client(pool.at[1]) as client:
    group = client.group("acme")
    group.commit(Commit().delete_range("c/9", "m/", "m0", before_seq=group.seq_older_than(5) + 1))
    verdict(not group.get("c/9", "m/1"), f"a key of {age} s was to go with those of 5 s or more")
