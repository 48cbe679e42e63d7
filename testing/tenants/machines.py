"""A pool with a catalogue, spares, TLS and encrypted backups."""

import itertools
import json
import os
import secrets
import signal
import time
from subprocess import DEVNULL

import chat

from harness import disks, launch

ZONES = ("z0", "z1", "z2")
PARTITIONS = 3
REPLACE_AFTER = 8
# A node's process has this group id plus its number, which tells its packets apart.
GROUP_ID = 61000


def parse(text):
    return [json.loads(line) for line in text.splitlines()]


class Machine:
    """A node with an address and an ext4 disk of its own."""

    def __init__(self, pool, zone, cluster="pool"):
        self.pool, self.zone, self.cluster, self.number = pool, zone, cluster, next(pool.numbers)
        self.host, self.disk = f"127.0.1.{self.number}", pool.home / f"n{self.number}"
        self.addr, self.dir = f"{self.host}:7400", self.disk / "store"
        self.image = self.disk.with_suffix(".img")
        disks.make_image(self.image, "ext4", "1G", "-J", "size=4")
        self.mount()
        pool.launcher.callback(disks.unmount, self.disk)
        self.start()
        pool.machines[self.addr] = self

    def mount(self):
        launch.system("mount", "--mkdir", "-o", "loop,discard", self.image, self.disk)

    def start(self):
        pool = self.pool
        words = ["serve", "--cluster", self.cluster, "--dir", self.dir, "--listen", self.addr]
        words += ["--memory=16MiB", "--history=64MiB", "--backup-key", pool.key, *pool.flags]
        if self.cluster == "pool":
            words += ["--backup-to", pool.place, "--backup-every=4s", "--backup-keep=40s"]
        with self.disk.with_suffix(".log").open("a") as log:
            self.process = pool.launcher.start(
                pool.command(*words, role="peer"),
                stdout=DEVNULL,
                stderr=log,
                group=GROUP_ID + self.number,
            )
        # It sizes its threads by the cores that it is given.
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(self.process.pid, (cores * 4)[4 * self.number % len(cores) :][:4])

    def expect_damage(self):
        """From here on, its log may speak of damage."""
        log = self.disk.with_suffix(".log")
        self.pool.harmed.setdefault(log, log.stat().st_size)

    def stop(self, how=signal.SIGKILL):
        self.pool.check("Run: no node ends by itself", self.process.poll() is None, self.addr)
        self.process.send_signal(how)
        self.process.wait(60)

    def unmount(self):
        if not launch.poll(60, lambda: launch.call(["umount", self.disk]).returncode == 0):
            raise RuntimeError(f"{self.disk} stays busy")

    def scrap(self):
        del self.pool.machines[self.addr]
        self.stop()
        self.unmount()
        self.image.unlink()


class Pool:
    def __init__(self, binary, home, launcher, tally, flags, harmed):
        """Each node gets `flags`. `harmed` takes each log's size when its node was damaged."""
        self.flags, self.harmed = flags, harmed
        self.binary, self.home, self.launcher, self.check = binary, home, launcher, tally.check
        self.certs, self.place, self.key = home / "certs", home / "place", home / "backup.key"
        self.machines, self.numbers = {}, itertools.count(1)
        self.place.mkdir()
        self.set_keys(secrets.token_hex(32))
        certs = binary, "certs", "--dir", self.certs
        launch.system(*certs, "--hosts", ",".join(f"127.0.1.{n}" for n in range(1, 100)))
        launch.system(*certs, "--name=limited", "--write", chat.WRITABLE, "--read", chat.READABLE)
        topology = self.describe("pool", replicas=3)
        launch.system(*self.command("cluster", "init", "--groups", topology))
        self.run(
            "cluster", "auto", f"--replace-after={REPLACE_AFTER}s", "--window=5s", "--linger=0s"
        )
        rules = [("--groups", chat.POOL_RULE)]
        rules += [(f"--group={it}", chat.OWN_RULE) for it in chat.RULED]
        for whose, (prefix, age) in rules:
            self.run("retention", "set", whose, "--keys", prefix, f"--after={age}s")
        self.heal()

    def describe(self, cluster, replicas):
        """Starts blank nodes, and writes their topology."""
        sizes = [3] + [replicas] * PARTITIONS
        crews = [[Machine(self, zone, cluster) for zone in ZONES[:size]] for size in sizes]
        zones = {z: [it.addr for crew in crews for it in crew if it.zone == z] for z in ZONES}
        catalogue, *partitions = ([it.addr for it in crew] for crew in crews)
        settings = {"cluster": cluster, "replicas": replicas, "shards": 256, "catalogue": catalogue}
        (path := self.home / "topology.toml").write_text(
            launch.topology(zones, partitions, **settings)
        )
        return path

    def set_keys(self, *keys):
        (draft := self.home / "draft.key").write_text("\n".join(keys) + "\n")
        draft.replace(self.key)

    def tls(self, role):
        files = {"ca": "ca.pem", "cert": f"{role}.pem", "key": f"{role}.key"}
        return [f"--tls-{flag}={self.certs / name}" for flag, name in files.items()]

    def addr(self, cluster="pool"):
        return "--addr=" + ",".join(it.addr for it in self.all() if it.cluster == cluster)

    def all(self):
        return list(self.machines.values())

    def command(self, *words, role="admin"):
        return [self.binary, *words, *self.tls(role)]

    def call(self, *words, cluster="pool"):
        return launch.call(self.command(*words, self.addr(cluster)), timeout=300)

    def run(self, *words):
        return parse(launch.system(*self.command(*words, self.addr()), timeout=300))

    def note(self, *words):
        with (self.home / "events.log").open("a") as log:
            print(time.strftime("%T", time.gmtime()), f"{time.monotonic():.3f}", *words, file=log)

    def settled(self):
        for status in parse(self.call("cluster", "status").stdout):
            if status["healthy"] and (auto := status["auto"]) and not auto["braked"]:
                return all(it["state"] != "replacing" for it in auto["spares"]) and status
        return None

    def heal(self):
        """Waits, with no operator. Then scraps the replaced machines, and enrols new spares."""
        status = launch.poll(90, self.settled, 0.5)
        if not self.check("Spares: the pool heals by itself", status):
            raise RuntimeError(self.call("cluster", "status").stdout)
        crews = [it["nodes"] for it in status["partitions"]] + [status["catalogue"]]
        self.crews = [[self.machines[it["addr"]] for it in crew] for crew in crews]
        for crew in self.crews:
            zones = tuple(sorted(it.zone for it in crew))
            self.check("Spares: one copy in each zone", zones == ZONES, status)
        spares = [self.machines[it["addr"]] for it in status["auto"]["spares"]]
        for machine in set(self.all()).difference(spares, *self.crews):
            machine.scrap()
        for zone in sorted(set(ZONES) - {it.zone for it in spares}):
            self.run("cluster", "spare", "add", f"{zone}={Machine(self, zone).addr}")
        self.leaders = [
            self.machines[it["addr"]] for crew in crews for it in crew if it["role"] == "leader"
        ]
