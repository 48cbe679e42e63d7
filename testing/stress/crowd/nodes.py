"""The pool: many nodes on each machine, and never two of a partition."""

import argparse
import json
import os
import signal
import sys
import time
from pathlib import Path

from meter import metered

from harness.launch import Launcher, system, topology

CATALOGUE_PORT = 7000


def catalogue(hosts: list[str]) -> list[str]:
    return [f"{host}:{CATALOGUE_PORT}" for host in hosts[:3]]


def addrs_on(host: str, args: argparse.Namespace) -> list[str]:
    first = CATALOGUE_PORT + (host not in args.hosts[:3])
    return [f"{host}:{port}" for port in range(first, CATALOGUE_PORT + args.each + 1)]


def start(launcher: Launcher, host: str, ip: str, args: argparse.Namespace) -> list[int]:
    """Starts the nodes of `host`, which listen on `ip`."""
    for folder in (args.dir, args.out):
        folder.mkdir(parents=True, exist_ok=True)
    pids = []
    for addr in addrs_on(host, args):
        listen = addr.replace(host, ip, 1)
        where = ["--dir", args.dir / addr, "--listen", listen, "--advertise", addr]
        sizes = ["--memory=128MiB", "--history=4MiB"]
        serve = ["serve", "--cluster=crowd", *where, "--insecure", "--log-format=json", *sizes]
        with (args.out / f"node-{addr.replace(':', '-')}.jsonl").open("a") as log:
            node = launcher.start([args.binary, *serve, *args.flags], stdout=log, stderr=log)
        pids.append(node.pid)
    return pids


def run(args: argparse.Namespace) -> None:
    """Runs this machine's nodes."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with Launcher() as launcher:
        pids = start(launcher, args.host, "0.0.0.0", args)
        with metered(args.out / "nodes.meter", pids):
            while True:
                print(f"node {os.wait()[0]} has ended", file=sys.stderr, flush=True)


def init(args: argparse.Namespace) -> None:
    """Makes them a pool."""
    zones = {
        f"z{zone}": [addr for host in args.hosts[zone::3] for addr in addrs_on(host, args)]
        for zone in range(3)
    }
    file: Path = args.out / "topology.toml"
    settings = dict(cluster="crowd", replicas=3, shards=64, catalogue=catalogue(args.hosts))
    file.write_text(topology(zones, **settings))
    began = time.monotonic()
    system(args.binary, "cluster", "init", "--groups", file)
    figures = {"nodes": sum(map(len, zones.values())), "seconds": round(time.monotonic() - began)}
    (args.out / "pool.json").write_text(json.dumps(figures))
    print(json.dumps(figures))
