"""Home is cut off, and a standby region 80 ms away must serve every range within 20 s."""

import argparse
import json
import subprocess
import time

from cluster import Cluster
from restore import apply, unserved

from harness.launch import system, topology
from harness.regions import Region, World

FLAGS = {"partitions": 30, "shards": 256, "groups": 2000, "patience": 120}
TARGET_SECONDS = 20
# Until the leases from before the standbys are over.
SETTLING_SECONDS = 90


def run(cluster: Cluster, args: argparse.Namespace) -> None:
    world = World()
    cluster.flags = ["--memory=32MiB", "--history=4MiB"]

    def start(region: Region, zone: int, count: int) -> list[str]:
        with region.inside():
            addrs = [cluster.start(zone) for _ in range(count)]
        world.claim(region, addrs)
        return addrs

    home = {f"z{zone}": start(world.home, zone, args.partitions) for zone in (1, 2, 3)}
    west = {f"z{zone}": start(world.west, zone, args.partitions) for zone in (4, 5, 6)}
    crews = [list(crew) for crew in zip(*home.values(), strict=True)]
    for region, zone in (world.home, 1), (world.west, 4), (world.third, 7):
        cluster.catalogue += start(region, zone, 1)
        home.setdefault(f"z{zone}", []).append(cluster.catalogue[-1])
    settings = dict(cluster="pool", shards=args.shards, catalogue=cluster.catalogue)
    (cluster.home / "home.toml").write_text(topology(home, crews, **settings))
    (cluster.home / "west.toml").write_text(topology(west))
    system(cluster.binary, "cluster", "init", "--groups", cluster.home / "home.toml")
    cluster.call("cluster", "auto", "--balance=off")
    cluster.call("cluster", "region", "add", "west", cluster.home / "west.toml")
    groups = [f"g{number}" for number in range(args.groups)]
    kept = {"lane": "l", "key": "k", "value": "v"}
    apply(cluster, groups, {"op": "put", **kept})
    time.sleep(SETTLING_SECONDS)

    world.home.linked.clear()
    del cluster.catalogue[0]
    began = time.monotonic()
    with world.west.inside():
        switch = cluster.command("cluster", "region", "switch", "--to=west", "--accept-data-loss")
        ran = subprocess.run(switch, check=True, stdout=subprocess.PIPE)
        returned = time.monotonic() - began
        lines = [json.loads(line) for line in ran.stdout.splitlines()]
        while (stale := unserved(cluster)) and time.monotonic() < began + args.patience:
            time.sleep(0.2)
        seconds = time.monotonic() - began
        cluster.report(
            f"every range serves within {TARGET_SECONDS} s of the cut",
            not stale and seconds < TARGET_SECONDS,
            command_seconds=round(returned, 1),
            seconds=round(seconds, 1),
            forced=sum(line["how"] == "forced" for line in lines),
            unserved=stale,
        )
        if not stale:
            apply(cluster, groups, {"op": "delete", "lane": "l", "key": "k"}, [kept])
            cluster.report("every group has its key, and takes a commit")
