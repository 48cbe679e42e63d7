"""Known fault K68. After `erase`, "wait for that history, and then for `--backup-keep`" (erasure.md). The
value must then be gone from the backups.

History is 6 s, backups come every second, and are kept for 3 s. This waits 45 s, with other commits in the
first 20. With `control` the value is large, and so shares no object.
"""

import contextlib
import os
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within
from shardroot import Client, Commit

(place := TMP / "backups").mkdir()
schedule = "--backup-to", place, "--backup-every", "1s", "--backup-keep", "3s", "--history", "6s"
pool = Pool(*schedule, partitions=1, shards=256).form()
client, secret = Client(pool.at[1]), os.urandom(4 << 20 if "control" in sys.argv else 200)


def holders(folder) -> list[str]:
    found = []
    for it in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            found += [it.name] * (it.is_file() and secret[100:124] in it.read_bytes())
    return found


others = [client.group(f"g{n}") for n in range(30)]
for it in others:
    it.commit(Commit().put("", "k", os.urandom(2000)))
client.group("acme").commit(Commit().put("c/9", "m/1", secret))
run("compact", *pool.at, "--partition", 0)  # As time would bring them all into tables.
time.sleep(4)
need(within(30, lambda: holders(place)), "no backup has the value")
run("erase", *pool.at, "--group", "acme")
erased = time.monotonic()
while time.monotonic() < erased + 20:
    others[0].commit(Commit().add("", "n", 1))
    time.sleep(1)
time.sleep(25)
need(not holders(pool.dirs[0]), "the node still has it")
print(call("backup", "list", "--from", place / "partition-0").stdout)
left = holders(place)
verdict(not left, f"45 s after the erasure, with 9 s stated, it is in {left}")
