"""`put --addr` a node of partition 1, with no --partition, should be refused or write to partition
1.
"""

from rig import Cluster, call, run, verdict

cluster = Cluster(partitions=2).form()
done = call("put", "--addr", cluster.addrs[3], "--shard", 1, "k", "v")
holders = [
    p
    for p in (0, 1)
    if run("get", "--addr", cluster.addr, "--partition", p, "--shard", 1, "k")[0]["value"]
]
verdict(
    holders == ([] if done.returncode else [1]),
    f"a put to a node of partition 1 exits {done.returncode}, and the partitions that have the key are {holders}",
)
