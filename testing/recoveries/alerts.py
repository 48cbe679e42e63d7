"""Keeps small clusters in lasting faults under a real Prometheus, with the shipped rules.

PYTHONPATH=testing/reproductions unshare -m python testing/recoveries/alerts.py MINUTES [CASE..]

Each case names the alerts that must fire. Beyond that, a partition that takes no commit must page
and fail `cluster status --check`, and a healthy cluster must raise nothing. The slowest rules need
13 minutes. Needs root, `prometheus` and `fsfreeze`.
"""

import json
import os
import shutil
import signal
import sys
import threading
import time
import urllib.request
from pathlib import Path

import rig
from rig import BIN, TMP, free_addrs, lines, parse, put, within

from harness import disks, launch

MINUTES, CASES = float(sys.argv[1]), {}
# Others load the machine.
NOISE = {"CommitsSlow", "SyncsSlow", "DiskFilling"}


def ask(*args, stdin=""):
    return launch.call([BIN, *args], input=stdin, timeout=120)


def fetch(url):
    try:
        return urllib.request.urlopen(f"http://{url}", timeout=10).read().decode()
    except OSError as error:
        return error.read().decode() if hasattr(error, "read") else str(error)


class Site:
    """One partition. Its catalogue comes next, and its blank nodes last."""

    def __init__(self, name, copies, catalogue=0, blank=0, disk=None, backups=False, groups=False):
        self.name, self.copies, self.groups, self.busy = name, copies, groups, True
        count = copies + catalogue + blank
        self.addrs, self.ports, self.children = free_addrs(count), free_addrs(count), {}
        self.at, self.place = ("--addr", ",".join(self.addrs[:copies])), TMP / f"{name}-backups"
        self.disks = [TMP / f"{name}{n}" for n in range(count)]
        for it in self.disks[:copies] * bool(disk):
            if disk == "tmpfs":
                rig.mount(it.name, "-t", "tmpfs", "-o", "size=150m", "tmpfs")
            else:
                rig.volume(it.name, disk, "300M")
        self.place.mkdir()
        self.flags = ("--backup-to", self.place, "--backup-every", "10s") * backups
        crew, rest = self.addrs[:copies], self.addrs[copies : copies + catalogue]
        settings = dict(cluster=name, replicas=copies, shards=8 + 24 * groups, catalogue=rest)
        self.topology = TMP / f"{name}.toml"
        self.topology.write_text(rig.topology(rig.three_zones(crew), [crew], **settings))
        self.start(*range(count))

    def start(self, *nodes):
        for n in nodes:
            where = ("--cluster", self.name, "--dir", self.disks[n] / "s")
            where += ("--listen", self.addrs[n], "--metrics", self.ports[n])
            argv = (BIN, "serve", *where, "--memory", "32MiB", "--scrub-period", "20s", *self.flags)
            self.disks[n].mkdir(exist_ok=True)
            with (TMP / f"{self.name}{n}.log").open("ab") as log:
                self.children[n] = rig.cleanup.start([*map(str, argv)], stdout=log, stderr=log)

    def kill(self, *nodes):
        for n in nodes:
            rig.kill(self.children[n])

    def status(self):
        return (parse(ask("cluster", "status", *self.at).stdout) or [{}])[0]

    def with_role(self, role):
        nodes = self.status()["partitions"][0]["nodes"]
        return [self.addrs.index(it["addr"]) for it in nodes if it["role"] == role]

    def commit(self):
        op = put(0, os.urandom(4).hex(), os.urandom(500).hex())
        request = {"ops": [op]}
        if self.groups:
            del op["shard"]
            request["group"] = "g"
        done = ask("apply", *self.at, "--timeout", "5s", stdin=lines([request]))
        return (done.stdout + done.stderr)[:250] if done.returncode else None

    def damage(self, *nodes):
        ask("compact", *self.at)
        for n in nodes:
            with min((self.disks[n] / "s/tables").iterdir()).open("r+b") as file:
                file.seek(100)
                file.write(b"junk")

    def fill(self, *nodes):
        for n in nodes:
            launch.call(["dd", "if=/dev/zero", f"of={self.disks[n]}/filler", "bs=64k"])

    def freeze(self, *nodes):
        for n in nodes:
            rig.cleanup.callback(launch.call, ["fsfreeze", "-u", self.disks[n]])
            launch.system("fsfreeze", "-f", self.disks[n])


def case(*alerts, **shape):
    return lambda fault: CASES.update({fault.__name__.replace("_", "-"): (fault, alerts, shape)})


@case(copies=3, catalogue=3, blank=1, backups=True, groups=True)
def healthy(site):
    ask("cluster", "spare", "add", f"z0={site.addrs[-1]}", *site.at)


@case(copies=3, backups=True)
def healthy_idle(site):
    site.busy = False
    site.kill(0, 1, 2)
    site.start(0, 1, 2)


@case(copies=1, backups=True)
def healthy_idle_lone(site):
    site.busy = False
    site.kill(0)
    site.start(0)


@case("NoLeader", "NodeDown", copies=3)
def sole_survivor(site):
    site.kill(1, 2)
    force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *site.at)
    within(30, lambda: not ask(*force, "--off", ",".join(site.addrs[1:])).returncode, 1)


@case("NoLeader", "NodeDown", copies=3, catalogue=3)
def no_lease(site):
    site.kill(*site.with_role("follower")[:1], 3, 4, 5)


@case("NoLeader", copies=1, disk="ext4")
def frozen_lone(site):
    site.freeze(0)


@case("NodeNotReady", copies=3, disk="ext4")
def frozen_follower(site):
    site.freeze(site.with_role("follower")[0])


@case("NodeNotReady", copies=3, disk="ext4")
def frozen_followers(site):
    site.freeze(*site.with_role("follower"))


@case("NodeNotReady", copies=3, disk="ext4")
def frozen_all(site):
    site.freeze(0, 1, 2)


@case(copies=1, disk="ext4")
def dead_lone(site):
    disks.shut_down(site.disks[0])


@case("NodeNotReady", copies=3, disk="ext4")
def dead_leader(site):
    disks.shut_down(site.disks[site.with_role("leader")[0]])


@case("DiskAlmostFull", "CommitsFailing", copies=1, disk="tmpfs")
def full_lone(site):
    site.fill(0)


@case("DiskAlmostFull", copies=3, disk="tmpfs")
def full_followers(site):
    site.fill(*site.with_role("follower"))


@case("Damaged", "BackupOverdue", copies=1, backups=True)
def damaged_lone(site):
    site.damage(0)


@case("Damaged", copies=3)
def damaged_all(site):
    site.damage(0, 1, 2)


@case("Damaged", copies=3)
def damaged_two(site):
    site.damage(0, 1)
    site.kill(2)


@case("BackupOverdue", copies=1, backups=True)
def place_gone(site):
    site.busy = False
    time.sleep(25)
    site.place.rename(TMP / "moved")


@case(copies=3, backups=True)
def packs_gone(site):
    ask("compact", *site.at)
    time.sleep(25)
    shutil.rmtree(site.place / "partition-0/packs")


@case("BackupOverdue", copies=1, backups=True)
def forked(site):
    site.kill(0)
    shutil.copytree(site.disks[0] / "s", site.disks[0] / "old")
    site.start(0)
    for _ in range(25):
        site.commit()
        time.sleep(1)
    site.kill(0)
    shutil.rmtree(site.disks[0] / "s")
    (site.disks[0] / "old").rename(site.disks[0] / "s")
    site.start(0)
    rig.confirm(site.addrs[0])


@case("ElectionsRepeat", copies=3)
def elections(site):
    for _ in range(8):
        leader = site.children[site.with_role("leader")[0]]
        leader.send_signal(signal.SIGSTOP)
        time.sleep(3)
        leader.send_signal(signal.SIGCONT)
        time.sleep(5)


@case(copies=1, backups=True)
def records_gone(site):
    site.busy = False
    time.sleep(25)
    shutil.rmtree(site.place / "partition-0/backups")


@case("NodeNotReady", copies=3, disk="ext4", backups=True)
def dead_follower(site):
    disks.shut_down(site.disks[site.with_role("follower")[0]])


@case("NodeNotReady", copies=3, disk="ext4", backups=True)
def frozen_holder(site):
    held = 'shardroot_backup_lease{partition="0"} 1'
    site.freeze(next(n for n in range(3) if held in fetch(f"{site.ports[n]}/metrics")))


@case("Damaged", copies=3, disk="ext4")
def repair_fails(site):
    n = site.with_role("follower")[0]
    site.damage(n)
    launch.system("chattr", "+i", site.disks[n] / "s/tables")


@case("MaintenanceFailing", copies=1, disk="ext4")
def flushes_fail(site):
    launch.system("chattr", "+i", site.disks[0] / "s/tables")
    large = [{"ops": [put(1, f"k{n}", os.urandom(50_000).hex())]} for n in range(200)]
    ask("apply", *site.at, "--timeout", "5s", stdin=lines(large))


@case("CheckpointsBehind", copies=1, disk="ext4")
def checkpoints_fail(site):
    launch.system("chattr", "-R", "+i", site.disks[0] / "s/manifests")


@case("SyncsSlow", "CommitsSlow", copies=3)
def slow_syncs(site):
    site.flags = ("--fsync-delay", "50ms")
    site.kill(0, 1, 2)
    site.start(0, 1, 2)


@case("Unowned", copies=1, catalogue=3, blank=2, groups=True)
def range_lost(site):
    site.busy, add = False, ("cluster", "add-partition", "--groups", *site.at)
    ask("cluster", "auto", *site.at, "--linger", "0s")
    ask(*add, f"z1={site.addrs[4]}")
    ask("cluster", "move", *site.at, "--group", "g", "--to", 1)
    time.sleep(20)
    site.kill(4)
    ask(*add, f"z1={site.addrs[5]}", "--recreate", 1, "--off", site.addrs[4], "--accept-data-loss")


@case("Braked", copies=3, catalogue=3)
def brakes(site):
    site.kill(0, 1, 2)


def play(site, fault):
    done = ask("cluster", "init", site.topology, *["--groups"] * site.groups)
    assert not done.returncode, done.stderr
    assert within(60, lambda: site.status().get("healthy"), 1)
    assert not any(site.commit() for _ in range(20))
    time.sleep(10)
    fault(site)
    began.add(site.name)
    while site.busy:
        site.commit()
        time.sleep(2)


def judge(site, firing):
    own = [it["labels"] for it in firing if it["labels"]["job"] == f"shardroot-{site.name}"]
    names = {it["alertname"].removeprefix("Shardroot") for it in own}
    status, failure = site.status(), site.busy and site.commit()
    print(site.name, sorted(names), "commit:", failure or "fine")
    print("   ", [(it["severity"], it["message"][:170]) for it in status.get("problems", [])])
    print("   ", [fetch(f"{it}/readyz")[:80] for it in site.ports[: site.copies]])
    faults = [f"no {it}" for it in CASES[site.name][1] if it not in names]
    faults += ["its fault never began"] * (site.name not in began)
    faults += [*names - NOISE] * site.name.startswith("healthy")
    if failure:
        faults += ["no page"] * all(it["severity"] != "page" for it in own)
        faults += ["status passes"] * bool(status.get("healthy"))
    if "--backup-to" in site.flags and "BackupOverdue" not in names:
        done = ask("restore", "--from", site.place / "partition-0", "--dir", site.place / "trial")
        faults += ["bad backups"] * bool(done.returncode)
    faults += [*names & {"BackupOverdue"} - {*CASES[site.name][1]}]
    return [f"{site.name}: {it}" for it in faults]


sites = [Site(name, **CASES[name][2]) for name in sys.argv[2:] or CASES]
jobs = [
    {"job_name": f"shardroot-{it.name}", "static_configs": [{"targets": it.ports}]} for it in sites
]
config = {
    "global": {"scrape_interval": "10s", "evaluation_interval": "10s"},
    "rule_files": [str(Path("deploy/alerts.yml").absolute())],
    "scrape_configs": jobs,
}
(TMP / "prometheus.yml").write_text(json.dumps(config))
[web], began = free_addrs(1), set()
flags = [f"--config.file={TMP}/prometheus.yml", f"--storage.tsdb.path={TMP}/series"]
rig.cleanup.start(["prometheus", *flags, f"--web.listen-address={web}", "--log.level=error"])
print("Prometheus is at", web, "and the logs are in", TMP)
for it in sites:
    threading.Thread(target=play, args=(it, CASES[it.name][0]), daemon=True).start()
time.sleep(MINUTES * 60)
alerts = json.loads(fetch(f"{web}/api/v1/alerts"))["data"]["alerts"]
firing = [it for it in alerts if it["state"] == "firing"]
faults = [fault for it in sites for fault in judge(it, firing)]
print(*faults, sep="\n")
rig.verdict_now(not faults, "; ".join(faults) or f"{len(sites)} cases")
