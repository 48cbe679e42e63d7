"""`add-partition --recreate` should start the partition from the restored backup, or refuse: also
if the partition was recreated or restored once before.

Two of three disks are lost. The operator restores a backup on one blank node and runs the manual's
command, while the third node still runs. With `control` the partition has never been recreated, and
the command refuses.
"""

import shutil
import sys
import time

from rig import TMP, Cluster, call, need, run, verdict

cluster = Cluster(partitions=2).form()
seed, place = cluster.addrs[0], TMP / "place"
target = ("--addr", seed, "--partition", 1)


def recreate():
    return call(
        "cluster",
        "add-partition",
        "--recreate",
        1,
        *[f"z{z}={cluster.addrs[3 + z]}" for z in range(3)],
        "--addr",
        seed,
        "--timeout",
        "10s",
    )


def back_up() -> None:
    time.sleep(1.5)
    run("backup", "--dir", cluster.dirs[5], "--to", place)


def lose(*nodes: int) -> None:
    for n in nodes:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n])
    run("restore", "--from", place, "--dir", cluster.dirs[3])
    cluster.start(*nodes)
    time.sleep(3)


run("put", *target, "--shard", 1, "k", "backed up")
back_up()
if sys.argv[1:] != ["control"]:
    lose(3, 4, 5)
    need(recreate().returncode == 0, "the first recreation failed")
    run("put", *target, "--shard", 1, "k", "backed up")
    back_up()
lose(3, 4)
done = recreate()
read = call("get", *target, "--shard", 1, "k", "--timeout", "10s")
verdict(
    done.returncode != 0 or read.returncode == 0,
    f"--recreate exits {done.returncode} {done.stderr.strip()[:90]!r}; a read then exits {read.returncode}: {(read.stdout + read.stderr)[:150]}",
)
