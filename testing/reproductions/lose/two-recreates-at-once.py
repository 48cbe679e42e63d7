"""Two operators who recreate one partition at once, on different machines, should not both succeed
and leave two partitions of one number.
"""

import time

from rig import TMP, Cluster, call, need, parse, run, spawn, verdict, within

cluster = Cluster(partitions=2, spares=6).form()
run("put", "--addr", cluster.addr, "--partition", 1, "--shard", 1, "k", "v")
need(
    within(
        10,
        lambda: call("backup", "--dir", cluster.dirs[3], "--to", TMP / "backup").returncode == 0,
        0.5,
    ),
    "no backup",
)
for node in (3, 4, 5):
    cluster.kill(node)
sets = [cluster.addrs[6:9], cluster.addrs[9:12]]
for node in (6, 9):
    run("restore", "--from", TMP / "backup", "--dir", cluster.dirs[node])

time.sleep(1.05 - time.time() % 1)  # within one second of the clock
commands = [
    spawn(
        "cluster",
        "add-partition",
        "--recreate",
        1,
        *(f"z{z}={addr}" for z, addr in enumerate(addrs)),
        "--addr",
        cluster.addr,
        "--timeout",
        "10s",
    )
    for addrs in sets
]
exits = [command.wait(90) for command in commands]
time.sleep(30)  # several rounds of gossip


def target(addrs):
    return (
        "--addr",
        ",".join(addrs),
        "--partition",
        1,
        "--shard",
        1,
        "--timeout",
        "5s",
    )


saved = [
    key
    for key, addrs in zip("ab", sets, strict=False)
    if call("put", *target(addrs), key, "v").returncode == 0
]


def holds(addrs):
    return [
        key
        for key in saved
        if any(it.get("value") for it in parse(call("get", *target(addrs), key).stdout))
    ]


seen = [holds(addrs) for addrs in (*sets, cluster.addrs[:3])]
running = sum(cluster.children[node].poll() is None for node in range(6, 12))
verdict(
    seen[2] == saved,
    f"the commands exit {exits}; 30 s later {running} of the 6 nodes run, and puts {saved} are saved in partition 1; "
    f"the first nodes hold {seen[0]}, the second {seen[1]}, and a client that goes by the map sees {seen[2]}",
)
