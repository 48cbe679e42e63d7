"""Interrupts `cluster init` and `cluster restore` at random steps, crashing or emptying nodes too.

PYTHONPATH=testing/reproductions python testing/recoveries/steps.py SEED SECONDS REPLICAS
"""

import random
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, kill, parse, run, spawn, verdict

SEED, SECONDS, REPLICAS = map(int, sys.argv[1:4])
GROUPS, BACKUPS = [f"g{n}" for n in range(6)], TMP / "backups"
dice, began, cuts = random.Random(SEED), time.time(), []


def empty(*nodes):
    pool.kill(*nodes)
    for n in nodes:
        shutil.rmtree(pool.dirs[n], ignore_errors=True)
    pool.start(*nodes)


def insist(*command):
    for _ in range(4):
        child, delay = spawn(*command), dice.uniform(0.02, 0.7)
        with suppress(subprocess.TimeoutExpired):
            if child.wait(delay) == 0:
                return True
        node, fault = dice.choice(list(pool.children)), dice.choice(("none", "crash", "empty"))
        if fault != "none":
            pool.kill(node)
            time.sleep(dice.choice((0, 1)))
            empty(node) if fault == "empty" else pool.start(node)
        kill(child)
        cuts.append((command[1], round(delay, 2), fault, node))
        if child.returncode == 0:
            return True
        time.sleep(2 if fault == "empty" else dice.choice((0, 1)))
    if (done := call(*command, "--timeout", "25s")).returncode:
        print("refused:", cuts[-4:], done.stderr.split("error:")[-1], flush=True)
    return done.returncode == 0


def expect(value):
    for group in GROUPS:
        got = call("get", *pool.at, "--group", group, "k")
        if [it.get("value") for it in parse(got.stdout)] != [value]:
            print("WRONG" if got.returncode == 0 else "unserved", cuts[-4:], got.stdout, flush=True)
            print(parse(call("cluster", "status", *pool.at).stdout)[0]["problems"], got.stderr)
            return got.returncode == 0 and verdict(False, f"{group} is not {value}")
    return True


def write(value):
    for group in GROUPS:
        run("put", *pool.at, "--group", group, "k", value)
    pool.move(dice.choice(GROUPS), dice.randrange(3))
    time.sleep(3)
    return datetime.now(UTC).isoformat()


while time.time() < began + SECONDS:
    BACKUPS.mkdir()
    pool = Pool("--backup-to", BACKUPS, "--backup-every", "1s", partitions=3, replicas=REPLICAS)
    if not insist("cluster", "init", pool.topology, "--groups"):
        if all(it[2] != "empty" for it in cuts[-4:]):
            verdict(False, f"init is refused, though no disk was lost: {cuts[-4:]}")
        empty(*pool.children)
        for place in BACKUPS.iterdir():
            shutil.rmtree(place)
        run("cluster", "init", pool.topology, "--groups")
    moment, _ = write("old"), write("new")
    for value, at in (("new", ()), ("old", ("--at", moment))):
        time.sleep(2)
        empty(*pool.children)
        insist("cluster", "restore", "--from", BACKUPS, pool.topology, "--take-over", *at)
        if not expect(value):
            break
    pool.kill()
    for it in (BACKUPS, *pool.dirs):
        shutil.rmtree(it, ignore_errors=True)
verdict(True, f"{len(cuts)} interruptions")
