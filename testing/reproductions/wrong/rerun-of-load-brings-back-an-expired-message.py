"""A message that its timer has deleted "never comes back", and a rerun of `load` sets no second timer.

A load's input is cut short, and it is run again, as it advises, 4 s later. With `control` that is at once.
"""

import sys
import time

from pools import Pool

from rig import call, need, run, verdict
from shardroot import Client, Commit

pool = Pool(partitions=1).form()
client = Client(pool.at[1])
commit = Commit().put("a", "secret", "4711", expire_after=3)
for number in range(3000):
    commit.put("a", f"t/{number}", "hi")
client.group("old").commit(commit)
dump, load = call("dump", *pool.at, "--group", "old").stdout, ("load", *pool.at, "--group", "acme")
acme, cut = client.group("acme"), "".join(dump.splitlines(True)[:2000])
need(call(*load, stdin=cut).returncode and acme.get("a", "secret"), "the first load lacks it")
if "control" not in sys.argv:
    time.sleep(4)
    need(not acme.get("a", "secret"), "it has not expired")
run(*load, stdin=dump)
time.sleep(4 * ("control" in sys.argv))
found = acme.get("a", "secret")
verdict(not found, f"a second after its deadline, the message is {found}")
