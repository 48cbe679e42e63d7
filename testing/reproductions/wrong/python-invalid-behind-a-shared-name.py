"""A sound commit should survive a planned handover, and never be called invalid. The client's one
address leads to any live node of the cluster, as a load balancer or a name with several addresses
does. It first leads to partition 0's leader, and when that stops, to a node of partition 1. With
`control` it then leads to another node of partition 0.
"""

import sys
import time
from contextlib import suppress

import shardroot
from rig import Cluster, need, verdict

from harness.proxy import Proxy, dial

cluster = Cluster(partitions=2).form()
leaders = [shardroot.Client(cluster.addr, partition=p).info().leader for p in (0, 1)]
behind = [leaders[0], *cluster.addrs[:3]] if sys.argv[1:] == ["control"] else leaders


def first_live(_):
    for addr in behind:
        with suppress(OSError):
            return dial(addr)


proxy = Proxy(first_live)
client = shardroot.Client(proxy.addr, partition=0)
began = time.monotonic()
client.commit(shardroot.Commit().put(0, "k", "before"))
cluster.stop(cluster.addrs.index(leaders[0]))
time.sleep(0.2)
need(time.monotonic() - began < 1.9, "the stop outlasted what the client remembers of its leader")
try:
    outcome = client.commit(shardroot.Commit().put(0, "k", "after"))
except shardroot.Error as error:
    outcome = error
verdict(
    isinstance(outcome, shardroot.Receipt), f"the commit after the handover ended as {outcome!r}"
)
