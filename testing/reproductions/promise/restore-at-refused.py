"""A restore to a time that the backups cover should work: after a new backup of an unchanged store,
and for a cluster with a partition added later.
"""

import shutil
import time

from rig import TMP, Cluster, call, lines, need, parse, put, run, serve, verdict, within


def moment() -> str:
    time.sleep(2)
    now = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
    time.sleep(3)
    return now


store, place = TMP / "store", TMP / "place"
node, addr = serve(store, "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "k", "v")
run("backup", "--dir", store, "--to", place)
at = moment()
run("backup", "--dir", store, "--to", place)  # what the error below tells the operator to do
alone = call("restore", "--from", place, "--dir", TMP / "restored", "--at", at)

places = TMP / "places"
places.mkdir()
cluster = Cluster("--backup-to", places, "--backup-every", "2s", spares=3).form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
at = moment()
run("apply", "--dir", TMP / "seed", "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
cluster.stop(3)
shutil.rmtree(cluster.dirs[3], ignore_errors=True)
(TMP / "seed").rename(cluster.dirs[3])
cluster.start(3)
time.sleep(1)
run(
    "cluster",
    "add-partition",
    *(f"z{z}={cluster.addrs[3 + z]}" for z in range(3)),
    "--addr",
    cluster.addr,
)


def plan(*flags):
    return call("cluster", "restore", "--from", places, "--dry-run", *flags)


need(
    within(30, lambda: [line.get("seq") for line in parse(plan().stdout)] == [1, 1], 0.5),
    "the partitions were not backed up",
)
together = plan("--at", at, "--accept-data-loss")
verdict(
    alone.returncode == 0 and together.returncode == 0,
    f"unchanged store: {alone.stderr.strip() or 'restored'}; cluster: {together.stderr.strip() or 'restored'}",
)
