"""A lone node's disk from before its growth must not serve, if the cluster had a catalogue then.

The grown partition is down, its first node is on such a disk, and the catalogue is lost and made again.
With `control` the catalogue comes back as it was. With `forced` it is recovered from one node.
"""

import json
import shutil
import sys

from rig import TMP, Cluster, call, run, verdict, within

cluster = Cluster(spares=3)
a = cluster.addrs
first = "--addr", a[0]
(TMP / "topology.toml").write_text(
    f'cluster = "{TMP.name}"\nreplicas = 1\nshards = 8\ncatalogue = {json.dumps(a[3:])}\n[zones]\nz0 = ["{a[0]}"]\n'
)
cluster.form()
run("put", *first, "--shard", 1, "k", "old")
cluster.stop(0)
shutil.copytree(cluster.dirs[0], TMP / "old")
cluster.start(0)
within(30, cluster.healthy)
run("cluster", "add-replicas", *first, f"z1={a[1]}", f"z2={a[2]}")
run("put", *first, "--shard", 1, "k", "new")
for n in cluster.nodes:
    cluster.kill(n)
cluster.dirs[0] = TMP / "old"
if "control" in sys.argv:
    cluster.start(0, 3, 4, 5)
elif "forced" in sys.argv:
    cluster.start(0)
    call("get", *first, "--timeout", "5s", "--shard", 1, "k")
    cluster.start(3)
    within(
        10,
        lambda: (
            not call(
                "cluster",
                "force-recover",
                "--partition",
                "catalogue",
                "--addr",
                a[3],
                "--accept-data-loss",
            ).returncode
        ),
    )
else:
    for n in (3, 4, 5):
        shutil.rmtree(cluster.dirs[n])
    cluster.start(0, 3, 4, 5)
    print(call("get", *first, "--timeout", "5s", "--shard", 1, "k").stderr)
    print(
        call(
            "cluster",
            "add-catalogue",
            "--recreate",
            *(f"z{n}={a[3 + n]}" for n in range(3)),
            "--addr",
            cluster.addr,
        )
    )
got = call("get", *first, "--timeout", "5s", "--shard", 1, "k").stdout
put = call("put", *first, "--timeout", "2s", "--shard", 1, "k2", "v")
verdict('"old"' not in got and put.returncode, f"get gave {got}, and a put exited {put.returncode}")
