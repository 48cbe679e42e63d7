"""`--recreate` on blank nodes should need --accept-data-loss for a partition that had commits, also
after an earlier `--recreate` has failed.
"""

import time

from rig import TMP, Cluster, call, need, parse, run, verdict, within

cluster = Cluster(partitions=2, spares=6).form()
target = ("--addr", cluster.addr, "--partition", 1, "--shard", 1)
run("put", *target, "k", "precious")
time.sleep(0.5)
run("backup", "--dir", cluster.dirs[3], "--to", TMP / "backup")
for node in (3, 4, 5, 8):
    cluster.kill(node)
run("restore", "--from", TMP / "backup", "--dir", cluster.dirs[6])
cluster.start(8, flags=("--shards", 16))  # a mistake that makes the first try fail


def recreate(addrs: list[str]) -> int:
    nodes = (f"z{zone}={addr}" for zone, addr in enumerate(addrs))
    return call(
        "cluster",
        "add-partition",
        "--recreate",
        1,
        *nodes,
        "--addr",
        cluster.addr,
        "--timeout",
        "5s",
    ).returncode


need(recreate(cluster.addrs[6:9]), "the first try did not fail")
need(
    within(60, lambda: any("planned" in it for it in cluster.problems()), 0.5),
    "its plan did not spread",
)
code = recreate(cluster.addrs[9:12])
read = [it.get("value") for it in parse(call("get", *target, "--timeout", "3s", "k").stdout)]
verdict(
    code or read == ["precious"],
    f"a second --recreate, on blank nodes and with no --accept-data-loss, exits {code}; the key then reads {read}",
)
