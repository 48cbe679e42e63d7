"""A client "outlives the nodes that it first knew", and `partition(n)` gives a client of one of its
cluster's partitions (clients.md). It should never take a receipt from another cluster, though
one of its first addresses now belongs to that.

The client's given node is replaced, as failures.md says, and its machine becomes a node of a
second cluster. The client, which has followed the replacement, then commits to partition 1 for the
first time. No node fails. It needs the Python client. With `control` the second cluster uses
another address.
"""

import json
import sys
import time

import shardroot
from rig import TMP, Cluster, cleanup, free_addrs, need, run, spawn, verdict

ours = Cluster(partitions=2, spares=1).form()
retired = ours.addrs[0]
client = cleanup.enter_context(shardroot.Client(retired, timeout=10))
need(client.partitions() == [0, 1], "no map")
client.commit(shardroot.Commit().put(1, "k", "v"))
run("cluster", "replace", retired, ours.addrs[6], "--addr", ours.addr)
ours.stop(0)
live = ",".join(ours.addrs[1:])
time.sleep(4)  # the client learns of the new member

theirs = free_addrs(2) if sys.argv[1:] == ["control"] else [retired, *free_addrs(1)]
for n, addr in enumerate(theirs):
    spawn("serve", "--cluster", "staging", "--dir", TMP / f"staging{n}", "--listen", addr)
(TMP / "staging.toml").write_text(
    f'cluster = "staging"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(theirs)}\n'
    + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in theirs)
)
run("cluster", "init", TMP / "staging.toml")
time.sleep(1)
need(client.get(1, "k").value == b"v", "the client did not follow the replacement")

try:
    end_of_commit: object = (
        client.partition(1).commit(shardroot.Commit().put(1, "message", "hello")).seq
    )
except shardroot.Error as error:
    verdict(True, f"the commit was not saved: {error!r}")
found = {
    name: run("get", "--addr", addrs, "--partition", 1, "--shard", 1, "message")[0]["value"]
    for name, addrs in (("its own cluster", live), ("the other", ",".join(theirs)))
}
verdict(
    found["its own cluster"] == "hello",
    f"the client got a receipt with seq {end_of_commit}, and the key holds {found}",
)
