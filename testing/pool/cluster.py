"""Nodes as processes in three zones, each with a loopback address and a tmpfs of its own."""

import json
import os
import subprocess
import time
from pathlib import Path

from harness import usage
from harness.launch import system, topology

ZONES = (1, 2, 3)
# A zone's processes have this group id plus its number, which tells their packets apart.
GROUP_ID = 61000


def zone_of(addr):
    return int(addr.split(".")[1])


def with_zones(addrs):
    return [f"z{zone_of(addr)}={addr}" for addr in addrs]


class Cluster:
    def __init__(self, binary, home, logs):
        self.binary, self.home, self.logs = binary, home, logs
        self.flags, self.cores_each, self.disk_bytes = [], 1, 256 << 20
        self.cores = sorted(os.sched_getaffinity(0))
        self.nodes, self.started, self.catalogue = {}, 0, []
        self.began, self.missed = time.monotonic(), []
        logs.mkdir(parents=True, exist_ok=True)

    def start(self, zone):
        """Starts a blank node. It sizes its threads by the cores that it is given."""
        number, self.started = self.started, self.started + 1
        addr = f"127.{zone}.{number // 250}.{number % 250 + 1}:7400"
        own = range(number * self.cores_each, self.started * self.cores_each)
        cores = ",".join(str(self.cores[at % len(self.cores)]) for at in own)
        mount = ["mount", "--mkdir", "-t", "tmpfs", "-o", f"size={self.disk_bytes}", "none"]
        system(*mount, self.home / addr)
        serve = ["serve", "--cluster=pool", "--listen", addr, "--dir", self.home / addr]
        with (self.logs / f"{addr}.log").open("w") as log:
            command = ["taskset", "-c", cores, self.binary, *serve, *self.flags]
            self.nodes[addr] = subprocess.Popen(
                command, stdout=log, stderr=log, group=GROUP_ID + zone
            )
        return addr

    def create(self, partitions, shards, replicas=3):
        """Starts a pool, and gives each partition's nodes."""
        crews = self.lay_out(partitions, shards, replicas)
        system(self.binary, "cluster", "init", "--groups", self.home / "topology.toml")
        return crews

    def lay_out(self, partitions: int, shards: int, replicas: int) -> list[list[str]]:
        """Starts blank nodes, and writes their topology."""
        crews = [[self.start(zone) for zone in ZONES[:replicas]] for _ in range(partitions)]
        self.catalogue = [self.start(zone) for zone in ZONES]
        zones = {f"z{zone}": [it for it in self.nodes if zone_of(it) == zone] for zone in ZONES}
        settings = dict(cluster="pool", shards=shards, replicas=replicas, catalogue=self.catalogue)
        (self.home / "topology.toml").write_text(topology(zones, crews, **settings))
        return crews

    def command(self, *words):
        return [self.binary, *map(str, words), "--addr", ",".join(self.catalogue)]

    def call(self, *words):
        ran = subprocess.run(self.command(*words), check=True, stdout=subprocess.PIPE)
        return [json.loads(line) for line in ran.stdout.splitlines()]

    def status(self):
        return self.call("cluster", "status")[0]

    def wait(self, what, test, limit=600):
        """Gives the seconds until `test` holds of a status that has the controller's view."""
        began = time.monotonic()
        while not ((status := self.status())["auto"] and test(status)):
            if time.monotonic() > began + limit:
                raise SystemExit(f"not in {limit} s: {what}\n{status['problems'][:20]}")
            time.sleep(1)
        return round(time.monotonic() - began)

    def kill(self, addr):
        node = self.nodes.pop(addr)
        node.kill()
        node.wait()

    def cut(self, zone):
        """Drops every packet from and to a zone's machines."""
        drops = f"meta skgid {GROUP_ID + zone} drop; ip daddr 127.{zone}.0.0/16 drop;"
        rules = f"table ip cut {{ chain out {{ type filter hook output priority 0; {drops} }}; }}"
        system("nft", rules)

    def heal(self):
        system("nft", "delete table ip cut")

    def cpu_seconds(self, addrs):
        return sum(usage.cpu_seconds(self.nodes[addr].pid) for addr in addrs)

    def threads(self):
        return sum(len([*Path(f"/proc/{it.pid}/task").iterdir()]) for it in self.nodes.values())

    def files(self):
        """Each file of a node, with its size and time."""
        found = ["find", *(self.home / addr for addr in self.nodes), "-printf", "%p %s %T@\n"]
        return set(subprocess.run(found, capture_output=True, text=True).stdout.splitlines())

    def report(self, what, is_met=True, **figures):
        at = round(time.monotonic() - self.began)
        print(json.dumps({"at": at, "what": what, "met": is_met, **figures}), flush=True)
        self.missed += [what] * (not is_met)
