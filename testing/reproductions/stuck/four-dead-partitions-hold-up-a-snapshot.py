"""P198: "A partition that is down holds up only its own groups." Partitions 1 to 4 of six are down.
A feed of the pool with a snapshot must give the keys of partition 5. It is resumed from its cursor
after each error. With `control` only three are down.
"""

import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Entries, Unavailable

pool = Pool(partitions=6).form()
group = pool.group_in(5)
client = Client(pool.at[1], timeout=5)
client.group(group).commit(Commit().put("lane", "k", "v"))
pool.kill(*range(1, 4 if "control" in sys.argv else 5))
assert client.group(group).get("lane", "k")

cursor, errors, began = None, 0, time.monotonic()
while time.monotonic() < began + 30:
    try:
        for batch in client.follow(cursor, snapshot=True):
            if any(isinstance(it, Entries) and it.group == group.encode() for it in batch.events):
                verdict(True, f"its key came after {time.monotonic() - began:.1f} s")
            if time.monotonic() > began + 30:
                break
            cursor = batch.cursor
    except Unavailable:
        errors += 1
verdict(False, f"the healthy partition's key did not come in 30 s, through {errors} resumptions")
