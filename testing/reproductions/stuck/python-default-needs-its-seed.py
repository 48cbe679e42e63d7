"""From its first request, a Python client "outlives the nodes that it first knew" (clients.md).
That should hold too when the first requests are `partitions()` and those of `partition(n)`.

The client is given one node of three, which is then killed. It needs the Python client. With
`control` it calls `info()` first.
"""

import sys
import time

import shardroot
from rig import Cluster, cleanup, need, verdict

cluster = Cluster().form()
seed = (cluster.leader() + 1) % 3
client = cleanup.enter_context(shardroot.Client(cluster.addrs[seed], timeout=15))
if sys.argv[1:] == ["control"]:
    client.info()
need(client.partitions() == [0], "no map")
client.partition(0).commit(shardroot.Commit().put(1, "k", "v"))
time.sleep(6)  # two rounds of asking who the members are
cluster.kill(seed)
need(client.partition(0).get(1, "k").value == b"v", "the partition does not serve")
try:
    answer: object = client.get(1, "k")
except shardroot.Error as error:
    answer = error
verdict(
    isinstance(answer, shardroot.Versioned),
    f"with one follower dead, `client.partition(0).get` works, and `client.get` gave {answer!r}",
)
