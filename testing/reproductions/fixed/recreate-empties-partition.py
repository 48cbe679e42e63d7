"""`add-partition --recreate` on three blank nodes should not empty a partition that is merely
stopped, unless told to accept the loss.
"""

from rig import Cluster, call, parse, run, verdict, within

cluster = Cluster(partitions=2, spares=3).form()
target = ("--addr", cluster.addr, "--partition", 1, "--shard", 1)
run("put", *target, "k", "precious")
cluster.stop(3, 4, 5)
blank = [f"z{zone}={addr}" for zone, addr in enumerate(cluster.addrs[6:])]
done = call(
    "cluster", "add-partition", "--recreate", 1, *blank, "--addr", cluster.addr, "--timeout", "20s"
)
cluster.start(3, 4, 5)


def value():
    return [
        result["value"] for result in parse(call("get", *target, "--timeout", "3s", "k").stdout)
    ]


kept = within(10, lambda: value() == ["precious"], 0.5)
verdict(
    kept,
    f"--recreate exits {done.returncode} with no --accept-data-loss; with the old nodes started again, the key reads {value()}",
)
