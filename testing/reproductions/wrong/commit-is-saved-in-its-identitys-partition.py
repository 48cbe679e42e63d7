"""A commit that a client of partition 1 calls saved is in partition 1.

The identity comes from the parent client, which is of partition 0. With `control`, from partition 1's.
"""

import sys

from rig import Cluster, verdict
from shardroot import Client, Commit, Error

client = Client(Cluster("--memory", "32MiB", partitions=2).form().addr)
zero, one = client.partition(0), client.partition(1)
zero.commit(Commit().put(3, "owner", "ann"))

identity = (one if "control" in sys.argv else client).identity("api-7", 12)
try:
    one.commit(Commit().put(3, "owner", "bob"), identity)
except Error as error:
    verdict(zero.get(3, "owner").value == b"ann", f"it was not saved: {error}")
found = [it and it.value for it in (zero.get(3, "owner"), one.get(3, "owner"))]
verdict(found == [b"ann", b"bob"], f"saved to partition 1, and the two partitions have {found}")
