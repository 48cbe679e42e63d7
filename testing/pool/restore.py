"""A pool is restored from its backups, and must serve within 10 s of its data being in place."""

import argparse
import json
import subprocess
import time

from cluster import Cluster

FLAGS = {"partitions": 100, "shards": 256, "replicas": 1, "groups": 2000, "patience": 120}
TARGET_SECONDS = 10


def run(cluster: Cluster, args: argparse.Namespace) -> None:
    backups = cluster.home / "backups"
    backups.mkdir()
    cluster.flags = ["--memory=32MiB", "--history=4MiB", f"--backup-to={backups}"]
    cluster.flags.append("--backup-every=30s")
    cluster.create(args.partitions, args.shards, args.replicas)
    cluster.call("cluster", "auto", "--balance=off")
    groups = [f"g{number}" for number in range(args.groups)]
    apply(cluster, groups, {"op": "put", "lane": "l", "key": "k", "value": "v"})
    time.sleep(70)

    for addr in list(cluster.nodes):
        cluster.kill(addr)
    cluster.flags.pop()
    cluster.lay_out(args.partitions, args.shards, args.replicas)
    restore = ["cluster", "restore", "--from", backups, "--take-over", "--timeout=5m"]
    began = time.monotonic()
    subprocess.run(
        [cluster.binary, *restore, cluster.home / "topology.toml"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    placed = time.monotonic()
    while (stale := unserved(cluster)) and time.monotonic() < placed + args.patience:
        time.sleep(0.5)
    seconds = time.monotonic() - placed
    cluster.report(
        f"every range serves within {TARGET_SECONDS} s of the restore",
        not stale and seconds < TARGET_SECONDS,
        restore_seconds=round(placed - began, 1),
        seconds=round(seconds, 1),
        unserved=stale,
    )
    if not stale:
        kept = {"lane": "l", "key": "k", "value": "v"}
        apply(cluster, groups, {"op": "delete", "lane": "l", "key": "k"}, [kept])
        cluster.report("every group has its key, and takes a commit")


def apply(
    cluster: Cluster,
    groups: list[str],
    op: dict[str, str],
    when: list[dict[str, str]] | None = None,
) -> None:
    lines = "".join(
        json.dumps({"group": it, "if": when or [], "ops": [op]}) + "\n" for it in groups
    )
    command = cluster.command("apply")
    subprocess.run(command, input=lines, text=True, check=True, stdout=subprocess.DEVNULL)


def unserved(cluster: Cluster) -> int:
    """How many ranges wait for a reconcile."""
    return sum(bool(it.get("stale")) for it in cluster.call("ranges"))
