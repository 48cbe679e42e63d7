"""Scheduled backups should go on for a partition that was recreated empty, and `cluster restore`
should not give the store that it replaced.

"A lone store needs `--take-over` once to go on in the same place, and a recreated partition does
not" (backup.md). With `control` the partition is recreated from its backup.
"""

import sys

from rig import TMP, Cluster, call, need, parse, run, verdict, within

places = TMP / "places"
places.mkdir()
cluster = Cluster("--backup-to", places, "--backup-every", "2s", partitions=2, spares=3).form()


def save(value):
    return run("put", "--addr", cluster.addr, "--partition", 1, "--shard", 1, "k", value)[0]["root"]


def plan():
    return call("cluster", "restore", "--from", places, "--dry-run")


def planned_root():
    return {it["partition"]: it.get("root") for it in parse(plan().stdout)}.get(1)


old = save("given up")
need(within(30, lambda: planned_root() == old, 0.3), "there was no backup")
for n in (3, 4, 5):
    cluster.kill(n)
if "control" in sys.argv:
    run("restore", "--from", places / "partition-1", "--dir", cluster.dirs[6])
machines = [f"z{z}={cluster.addrs[6 + z]}" for z in range(3)]
run(
    "cluster",
    "add-partition",
    "--recreate",
    1,
    *machines,
    "--addr",
    cluster.addr,
    "--accept-data-loss",
)
new = save("saved since")

if within(30, lambda: planned_root() == new, 0.5):
    verdict(True, "the recreated partition is backed up")
by_hand = call("backup", "--dir", cluster.dirs[6], "--to", places / "partition-1", "--take-over")
gives = "the replaced store" if planned_root() == old else "no root"
verdict(
    False,
    f"no backup in 15 periods; cluster restore --dry-run exits {plan().returncode} with {gives}; "
    f"backup --take-over says: {by_hand.stderr.replace(str(TMP), '') or 'done'}",
)
