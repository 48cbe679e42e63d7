"""`--recreate` should refuse to start behind an old node that still answers, also while that node
is opening its store.

Two machines of a partition are lost, and the third restarts, on a slow disk. It holds 100 commits
that the backup lacks. The operator recreates the partition from the backup, with no override. With
`control` the command runs once the store is open.
"""

import sys
import time

from rig import TMP, Cluster, Json, call, lines, need, parse, put, run, verdict, within

SURVIVOR, NEW = 3, (6, 7, 8)
cluster = Cluster(partitions=2, spares=3).form()
target = ("--addr", cluster.addr, "--partition", 1)


def save(keys):
    return run("apply", *target, stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in keys))[-1][
        "seq"
    ]


save(range(100))
time.sleep(0.5)
run("backup", "--dir", cluster.dirs[SURVIVOR], "--to", TMP / "backup")
saved = save(range(100, 200))
time.sleep(3)
for node in (3, 4, 5):
    cluster.kill(node)
run("restore", "--from", TMP / "backup", "--dir", cluster.dirs[NEW[0]])


def survivor() -> Json:
    status = parse(call("cluster", "status", "--addr", cluster.addr, "--all").stdout)[0]
    return next(
        node
        for part in status["partitions"]
        for node in part["nodes"]
        if node["addr"] == cluster.addrs[SURVIVOR]
    )


cluster.start(SURVIVOR, flags=("--fsync-delay", "1s"))
need(within(20, lambda: survivor()["role"] != "down"), "the old node does not answer")
if "control" in sys.argv:
    need(within(60, lambda: survivor().get("seq") == saved), "the store did not open")
nodes = (f"z{zone}={cluster.addrs[node]}" for zone, node in enumerate(NEW))
done = call("cluster", "add-partition", "--recreate", 1, *nodes, "--addr", cluster.addr)
if done.returncode:
    verdict(True, f"refused: {done.stderr}")
left = len(run("scan", *target, "--shard", 1, "--limit", 1000)[0]["entries"])
verdict(
    left == 200,
    f"the old node answers, and holds seq {saved}; --recreate exits 0 with no override, and {left} of 200 saved keys are left",
)
