"""deletion.md: "`--overwrite` deletes a key and puts it in one commit, so it has the dump's timer or none."

A status "away" with a timer of an hour is dumped. It is deleted, and set to "away" again for 3 s. The dump
is loaded with `--overwrite`. With `control` the second status has another text.
"""

import sys
import time

from pools import Pool

from rig import call, need, run, verdict
from shardroot import Client, Commit

pool = Pool(partitions=1).form()
group, acme = (*pool.at, "--group", "acme"), Client(pool.at[1]).group("acme")
acme.commit(Commit().put("u/eve", "status", "away", expire_after=3600))
dump = call("dump", *group).stdout
acme.commit(Commit().delete("u/eve", "status"))
text = "busy" if "control" in sys.argv else "away"
acme.commit(Commit().put("u/eve", "status", text, expire_after=3))
run("load", *group, "--overwrite", stdin=dump)
need(acme.get("u/eve", "status"), "the load took too long")
time.sleep(4)
found = acme.get("u/eve", "status")
verdict(found, f"4 s after a load with an hour left, the status is {found}")
