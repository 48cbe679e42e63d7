"""P198: "A partition that is down holds up only its own groups." Partition 0 is down. A feed of the
pool with a snapshot must give the keys of partition 2. With `control` partition 1 is down instead.
"""

import sys
import time
from contextlib import suppress

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Entries, Unavailable

pool = Pool(partitions=3).form()
group = pool.group_in(2)
client = Client(pool.at[1], timeout=10)
client.group(group).commit(Commit().put("lane", "k", "v"))
pool.kill(int("control" in sys.argv))
assert client.group(group).get("lane", "k")

deadline = time.monotonic() + 15
while time.monotonic() < deadline:
    with suppress(Unavailable):
        for batch in client.follow(snapshot=True):
            if any(isinstance(it, Entries) and it.group == group.encode() for it in batch.events):
                verdict(True, "the healthy partition's key came")
            if time.monotonic() > deadline:
                break
verdict(False, "the healthy partition's key did not come in 15 s")
