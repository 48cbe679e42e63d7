"""`client.partition(None)` should be an error, and should never send a client of partition 1 to
partition 0.

A lookup such as `client.partition(homes.get(user))` gives it None for a user who is missing. It
needs the Python client. With `control` the lookup finds the user.
"""

import sys

import shardroot
from rig import Cluster, verdict

cluster = Cluster(partitions=2).form()
client = shardroot.Client(cluster.addrs, partition=1, timeout=10)
homes = {"ann": 1} if sys.argv[1:] == ["control"] else {}
try:
    client.partition(homes.get("ann")).commit(shardroot.Commit().put(1, "ann", "mail"))
except (TypeError, ValueError, shardroot.Error) as error:
    verdict(True, f"it raised {error!r}")
holders = [number for number in (0, 1) if client.partition(number).get(1, "ann")]
verdict(
    holders == [1],
    f"partition({homes.get('ann')}) of a client of partition 1 saved into partitions {holders}",
)
