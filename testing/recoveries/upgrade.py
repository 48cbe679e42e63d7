"""Upgrades a running pool of 0.4.0 (SHARDROOT_0_4) under load, checks the record, and restores it.

PYTHONPATH=testing/reproductions python testing/recoveries/upgrade.py SEED REPLICAS DWELL_S [WORD..]

`rolling` restarts a node at a time, `moves` moves groups throughout, `lag` leaves one node of each
partition behind first, and `recovered` starts from a pool that 0.4.0 has recovered. With `down`,
one node of each partition is away after each step.
"""

import itertools
import os
import random
import shutil
import sys
import threading
import time

from pools import Caller, Pool

import rig
from rig import TMP, call, parse, run, within

SEED, REPLICAS, DWELL_S = map(int, sys.argv[1:4])
NEW, OLD = rig.BIN, os.environ["SHARDROOT_0_4"]
GROUPS, BACKUPS = [f"g{n}" for n in range(8)], TMP / "backups"
dice, began, ids, ended = random.Random(SEED), time.time(), itertools.count(), threading.Event()
sent, releases = {group: {} for group in GROUPS}, {}


class Mixed(Pool):
    def start(self, *nodes):
        for n in nodes:
            where = ("--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n])
            argv = (releases.get(n, OLD), "serve", *where, "--memory", "32MiB", *self.flags)
            with (TMP / f"{n}.log").open("ab") as log:
                self.children[n] = rig.cleanup.start([*map(str, argv)], stdout=log, stderr=log)


def say(*words):
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def expect(holds, why):
    if not holds:
        report("failed")
        pool.kill()
        say("kept in", shutil.copytree(TMP, TMP.parent / f"upgrade-{SEED}-{int(began)}"))
        rig.verdict_now(False, why)


def report(step):
    saved = [sum(it == "saved" for it in [*each.values()]) for each in sent.values()]
    status = parse(rig.launch.call([NEW, "cluster", "status", *pool.at]).stdout)
    say(step, saved, [it["message"] for each in status for it in each.get("problems", [])])


def receiver(name):
    return GROUPS[int(name) % len(GROUPS)]


def write(group, caller):
    while not ended.wait(0.03):
        name = f"{next(ids):08}"
        own, letter = ([{"op": "add", "key": f"{it}/{name}", "by": 1}] for it in ("own", "in"))
        send = [{"group": receiver(name), "ops": letter}]
        answer = caller.ask({"group": group, "ops": own, "send": send})
        sent[group][name] = "saved" if "seq" in answer and "error" not in answer else answer
        if "error" in answer:
            say(group, name, answer)
            rig.kill(caller.child)
            caller = Caller(*pool.at)


def move():
    while not ended.wait(0.7):
        where = ("--group", random.choice(GROUPS), "--to", random.randrange(2))
        call("cluster", "move", *pool.at, *where, "--timeout", "3s")


def keys(group):
    done = call("scan", *pool.at, "--group", group, "--limit", 100_000)
    expect(done.returncode == 0, f"{group} is not served: {done.stderr}")
    return {it["key"]: it["value"] for it in parse(done.stdout)[0]["entries"]}


def missing_letters():
    held = {group: keys(group) for group in GROUPS}
    missing = []
    for group, commits in sent.items():
        expect(set(held[group].values()) <= {"1"}, f"something applied twice in {group}")
        for name, fate in commits.items():
            has, came = f"own/{name}" in held[group], f"in/{name}" in held[receiver(name)]
            expect(has or not (fate == "saved" or came), f"{group} lost {name}")
            expect(not has or fate == "saved" or fate["error"] != "refused", f"{name}: {fate}")
            missing += [name] * (has and not came)
    return missing


def restore(*flags):
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)
    run("cluster", "restore", "--from", BACKUPS, pool.topology, "--take-over", *flags)
    run("cluster", "auto", *pool.at, "--balance", "off", "--linger", "0s")


BACKUPS.mkdir()
rig.BIN = OLD
flags = ("--backup-to", BACKUPS, "--backup-every", "2s")
pool = Mixed(*flags, *["--history", "8s"] * ("lag" in sys.argv), replicas=REPLICAS).form()
run("retention", "set", *pool.at, "--groups", "--keys", "in/", "--after", "1h")
if "recovered" in sys.argv:
    time.sleep(6)
    restore()
    for kept, *lost in [pool.nodes(1), [*pool.children][-3:]] * (REPLICAS == 3):
        pool.kill(*lost)
        force = ("cluster", "force-recover", "--accept-data-loss", *pool.at, "--partition")
        force += (1 if kept in pool.nodes(1) else "catalogue",)
        rig.need(within(30, lambda force=force: not call(*force).returncode, 1), "no recovery")
        for n in lost:
            shutil.rmtree(pool.dirs[n])
        pool.start(*lost)
threads = [threading.Thread(target=move, daemon=True)] * ("moves" in sys.argv)
for group, rig.BIN in zip(GROUPS, itertools.cycle((NEW, OLD))):
    threads.append(threading.Thread(target=write, args=(group, Caller(*pool.at)), daemon=True))
for thread in threads:
    thread.start()
time.sleep(5)
crews = [[*pool.nodes(0)], [*pool.nodes(1)], [*pool.children][-3:]]
for crew in dice.sample(crews, 3):
    dice.shuffle(crew)
    if "lag" in sys.argv:
        pool.kill(crew[0])
        time.sleep(15)
    for step in [[n] for n in crew] if "rolling" in sys.argv else [crew]:
        for n in step:
            pool.children[n].kill()
        pool.kill(*step)
        releases |= dict.fromkeys(step, NEW)
        pool.start(*step)
        down = [it[0] for it in crews if len(it) == 3 and "down" in sys.argv]
        if down:
            time.sleep(5)
            pool.kill(*down)
        time.sleep(DWELL_S)
        report(f"upgraded {step}")
        for group in GROUPS * (step[-1] == crew[-1]):
            keys(group)
        pool.start(*down)
rig.BIN = NEW
ended.set()
for thread in threads:
    thread.join()
expect(within(60, lambda: not missing_letters(), 1), "letters are missing")
expect(within(60, lambda: not call("cluster", "status", "--check", *pool.at).returncode, 1), "ill")
report("checked")
time.sleep(20)
for partition in range(2):
    done = call("backup", "check", "--from", BACKUPS / f"partition-{partition}")
    expect(done.returncode == 0, f"the backups fail: {done.stderr}")
restore()
expect(within(60, lambda: not missing_letters(), 1), "letters are missing after a restore")
expect(len(run("retention", "list", *pool.at, "--groups")) == 1, "the rule is gone")
rig.verdict_now(True, f"{next(ids)} commits")
