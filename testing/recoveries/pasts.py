"""Gives a plain cluster a random past under an earlier release, upgrades it, and operates it again.

PYTHONPATH=testing/reproductions python testing/recoveries/pasts.py RELEASE SEED

RELEASE is 1 to 4, for SHARDROOT_0_1 and so on, and 5 stands for this build. Each step must keep a
counter and pass `cluster status --check`. After the upgrade the backups must have that counter too.
"""

import os
import random
import shutil
import subprocess
import sys
import time

import rig
from rig import TMP, await_listening, free_addrs, lines, need, parse, within

from harness.launch import three_zones, topology

PROGRAMS = {n: os.environ.get(f"SHARDROOT_0_{n}") for n in range(1, 5)} | {5: rig.BIN}


def ask(release, *args, stdin=()):
    return rig.launch.call([PROGRAMS[release], *args], input=lines(stdin), timeout=100)


def node(release, store, addr, *flags):
    argv = [PROGRAMS[release], "serve", "--dir", store, "--listen", addr, "--memory", "64MiB"]
    return rig.cleanup.start([*argv, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


first, seed = map(int, sys.argv[1:3])
dice = random.Random(seed)
release = first
cli = first
(TMP / "b").mkdir()
running = {}


def flags():
    return ("--cluster", "c", *("--backup-to", TMP / "b", "--backup-every", "2s") * (release > 1))


def folder(a):
    return TMP / a[-5:]


def start(*addrs):
    for a in addrs:
        running[a] = node(release, folder(a), a, *flags())
    return list(addrs)


def down(*addrs):
    for a in addrs:
        running[a].kill()
    for a in addrs:
        running.pop(a).wait()


def fresh(n):
    addrs = start(*free_addrs(n))
    await_listening(*addrs)
    return addrs


def at():
    return "--addr", ",".join(a for k in crews for a in k if a in running)


def die(why):
    print("FAULT", first, seed, past, why)
    d = ask(5, "cluster", "status", *at())
    print([x["problems"] for x in parse(d.stdout)], d.stderr)
    sys.exit(1)


def must(*a, t=40, **k):
    r = []
    if not within(t, lambda: r.append(ask(cli, *a, **k)) or not r[-1].returncode, 1):
        die((a, r[-1].stdout[-300:], r[-1].stderr[-500:]))
    return parse(r[-1].stdout)


counts = [0, 0]
past = []
old = []


def check():
    must("cluster", "status", "--check", *at())
    for partition in 0, 1:
        must(
            "apply",
            *at(),
            "--partition",
            partition,
            stdin=[{"ops": [{"op": "add", "shard": 1, "key": "n", "by": 1}]}] * 5,
            t=0,
        )
        counts[partition] += 5
        got = must("get", *at(), "--partition", partition, "--shard", 1, "n")[0]["value"]
        if got != str(counts[partition]):
            die(("count", partition, got, counts))


def backed():
    for partition in 0, 1:
        r = []

        def ok(partition=partition, r=r):
            shutil.rmtree(TMP / "r", ignore_errors=True)
            r.append(
                ask(
                    release,
                    "restore",
                    "--from",
                    TMP / f"b/partition-{partition}",
                    "--dir",
                    TMP / "r",
                )
            )
            return (
                f'"value":"{counts[partition]}"'
                in ask(release, "get", "--dir", TMP / "r", "--shard", 1, "n").stdout
            )

        if not within(30, ok, 1):
            die(("no backup", partition, r[-1].stderr))


def off(addrs):
    return ("--off", ",".join(addrs)) * (cli == 5)


def replace():
    k = dice.choice(crews)
    i = dice.randrange(3)
    [n] = fresh(1)
    o = k[i]
    dead = dice.random() < 0.5
    if dead:
        down(o)
    must("cluster", "replace", o, n, *at())
    k[i] = n
    old.append(o)
    if not dead:
        down(o)


def recover():
    partition = dice.randrange(2)
    k = crews[partition]
    time.sleep(1)
    lost = dice.sample(k, 2)
    down(*lost)
    must(
        "cluster",
        "force-recover",
        "--partition",
        partition,
        "--accept-data-loss",
        *at(),
        *off(lost),
    )
    how = dice.choice(["wipe", "back", "replace"])
    past.append(how)
    for o in lost:
        if how == "replace":
            [n] = fresh(1)
            must("cluster", "replace", o, n, *at())
            k[k.index(o)] = n
            old.append(o)
            continue
        if how == "wipe":
            shutil.rmtree(folder(o))
        start(o)


def recreate():
    backed()
    partition = dice.randrange(2)
    o = crews[partition]
    down(*o)
    addrs = free_addrs(3)
    need(
        not ask(
            release,
            "restore",
            "--from",
            TMP / f"b/partition-{partition}",
            "--dir",
            folder(addrs[0]),
        ).returncode,
        "restore",
    )
    start(*addrs)
    await_listening(*addrs)
    must(
        "cluster",
        "add-partition",
        "--recreate",
        partition,
        *[f"z{i}={a}" for i, a in enumerate(addrs)],
        *at(),
        *off(o),
    )
    crews[partition] = addrs
    old.extend(o)


def topo():
    (TMP / "t").write_text(
        topology(three_zones(crews[0] + crews[1]), crews, cluster="c", replicas=3, shards=8)
    )
    return TMP / "t"


def restore():
    backed()
    old.extend(running)
    down(*running)
    crews[:] = fresh(3), fresh(3)
    must("cluster", "restore", "--from", TMP / "b", topo(), "--take-over")


def wipe():
    o = dice.choice(dice.choice(crews))
    down(o)
    shutil.rmtree(folder(o))
    start(o)


def ghosts():
    running.update(
        {
            a: node(first if a in unmoved else 5, folder(a), a, *flags()[: 2 if first == 1 else 9])
            for a in old
        }
    )
    time.sleep(6)
    check()
    down(*old)


def catalogue():
    must("cluster", "add-catalogue", *[f"z{i}={a}" for i, a in enumerate(fresh(3))], *at())


crews = [fresh(3), fresh(3)]
must("cluster", "init", topo())
check()
if first == 4 and seed % 3:
    catalogue()
    restore = wipe
    catalogue = wipe


def do(f):
    past.append(f.__name__)
    f()
    check()


for f in dice.choices([replace, recover, recover, wipe] + [recreate, restore] * (first > 1), k=3):
    do(f)
unmoved = old[:] * (seed % 2)
release = 5
past.append("UP")
for k in dice.sample(crews, 2):
    down(*k)
    start(*k)
    check()
cli = 5
backed()
for f in dice.sample(
    [replace, recover, recover, wipe, recreate, restore, ghosts, ghosts, catalogue], 5
):
    do(f)
    backed()
do(ghosts)
backed()
print("ok", first, seed, past, must("cluster", "status", *at())[0]["problems"])
