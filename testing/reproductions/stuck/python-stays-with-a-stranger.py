"""A client "outlives the nodes that it first knew" (clients.md). That should hold also when the
machine of such a node is given to another store, which listens at the same address.

The client's one given node is replaced. A lone node then starts at its address, and later the
partition's leader restarts. It needs the Python client. With `control` nothing listens at the old
address.
"""

import sys
import time

import shardroot
from rig import TMP, Cluster, cleanup, need, run, serve, verdict, within

cluster = Cluster(spares=1).form()
seed = (cluster.leader() + 1) % 3
client = cleanup.enter_context(shardroot.Client(cluster.addrs[seed], timeout=10))
client.commit(shardroot.Commit().put(1, "k", "v"))
run("cluster", "replace", cluster.addrs[seed], cluster.addrs[3], "--addr", cluster.addr)
cluster.stop(seed)
cluster.addr = ",".join(addr for n, addr in enumerate(cluster.addrs) if n != seed)
time.sleep(4)  # the client learns of the new member
if sys.argv[1:] != ["control"]:
    serve(TMP / "other", "--shards", 8, listen=cluster.addrs[seed])
time.sleep(1)
need(client.get(1, "k").value == b"v", "the client did not follow the replacement")


def read() -> object:
    try:
        return client.get(1, "k")
    except shardroot.Error as error:
        return error


leader = cluster.leader()
cluster.kill(leader)
read()
cluster.start(leader)
need(within(30, cluster.healthy), "the partition did not heal")
holds = within(20, lambda: isinstance(read(), shardroot.Versioned), 0.2)
verdict(
    holds, f"with all three members well{'' if holds else ' for 20 s'}, the client read {read()!r}"
)
