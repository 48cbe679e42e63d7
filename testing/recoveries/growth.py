"""Lone partitions of a pool grow, give up and grow again, beside moves, letters, faults and new
partitions. Every counter and every letter must apply once, and no read may be stale.

usage: growth.py SEED SECONDS
"""

# ruff: noqa: E402
from isolation import isolate

isolate(network=True)

import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter

from pools import Caller, Pool

import rig

draw, counts, wrong, ended = random.Random(int(sys.argv[1])), Counter(), [], threading.Event()
rig.system("ip", "link", "set", "lo", "up")
flags = "--history", draw.choice(["3s", "1h"]), "--fsync-delay", draw.choice(["1ms", "30ms"])
pool = Pool(*flags).form(draw.choice(["0s", "5m"]))
at, BRIEF = ("--addr", ",".join(pool.addrs)), ("--timeout", "10s")
groups = [pool.group_in(n % 2, f"g{n}-") for n in range(4)]
bounds, joining, added = {group: [0, 0] for group in groups}, {}, []


def add(key):
    return {"op": "add", "key": key, "by": 1}


def write(group, receiver):
    writer, reader = Caller(*at, *BRIEF), Caller(*at, *BRIEF, "--follower-reads")
    ops = [add("debit"), {"op": "append", "prefix": "m/", "value": "v" * 500}]
    commit = {"group": group, "ops": ops, "send": [{"group": receiver, "ops": [add("credit")]}]}
    while not ended.wait(0.01):
        outcome = writer.ask(commit).get("error", "saved")
        bounds[group][0] += outcome == "saved"
        bounds[group][1] += outcome in ("saved", "unknown")
        read = reader.ask({"group": group, "get": {"key": "debit"}})
        counts.update([outcome, "read " + read.get("error", "ok")])
        low, high = bounds[group]
        if "error" not in read and not low <= int(read["value"] or 0) <= high:
            wrong.append((group, low, high, read))


def blank():
    pool.addrs += rig.free_addrs(1)
    pool.dirs.append(rig.TMP / f"new{len(pool.dirs)}")
    pool.start(len(pool.dirs) - 1)
    rig.await_listening(pool.addrs[-1])
    return len(pool.dirs) - 1


def zoned(nodes):
    return [f"x{zone}={pool.addrs[n]}" for zone, n in enumerate(nodes)]


def growth(first):
    joining[first] = joining.get(first) or [blank(), blank()]
    return "cluster", "add-replicas", "--addr", pool.addrs[first], *zoned(joining[first])


def empty(*nodes):
    pool.kill(*nodes)
    for n in nodes:
        shutil.rmtree(pool.dirs[n], ignore_errors=True)
    pool.start(*nodes)


def fault(near):
    kind = draw.choice(["kill", "kill", "stop", "pause", "none"])
    nodes = draw.choice([near[:1], [draw.choice(near)], near, [draw.choice([2, 3, 4])], [2, 3, 4]])
    print(time.strftime("%T"), kind, nodes, file=sys.stderr)
    counts[kind] += 1
    if kind == "pause":
        for n in nodes:
            pool.children[n].send_signal(signal.SIGSTOP)
        time.sleep(draw.random() * 2)
        for n in nodes:
            pool.children[n].send_signal(signal.SIGCONT)
    elif kind != "none":
        for n in nodes:
            (rig.kill if kind == "kill" else rig.stop)(pool.children[n])
        time.sleep(draw.random() ** 3)
        pool.start(*nodes)


def interrupt(command, near):
    child = rig.spawn(*command)
    time.sleep(draw.random() ** 2 * 1.5)
    fault(near)
    rig.kill(child)


def finish(*command):
    tries = []
    if not rig.within(90, lambda: tries.append(rig.call(*command)) or not tries[-1].returncode, 1):
        print(tries[-1], rig.call("cluster", "status", *at).stdout, file=sys.stderr)
        rig.verdict_now(False, f"{command[1]} does not end: {tries[-1].stderr}")


def step():
    kind, first = draw.choice(["grow", "grow", "grow", "move", "move", "add"]), draw.randrange(2)
    print(time.strftime("%T"), kind, first, file=sys.stderr)
    counts[kind] += 1
    if kind == "move":
        to = draw.randrange(2 + len(added))
        rig.spawn("cluster", "move", *at, "--group", draw.choice(groups), "--to", to)
    elif kind == "add" and len(added) < 2:
        added.append([blank() for _ in range(draw.choice([1, 3]))])
        command = "cluster", "add-partition", *at, "--groups", *zoned(added[-1])
        for _ in range(draw.randint(1, 3)):
            interrupt(command, draw.choice([added[-1], [0]]))
        finish(*command, *BRIEF)
    elif kind == "grow":
        interrupt(growth(first), [first, *joining[first]])
        abandon = "cluster", "add-replicas", "--addr", pool.addrs[first], "--abandon", *BRIEF
        time.sleep(draw.random() ** 2 * 3)
        if draw.random() < 0.4:
            interrupt(abandon, [first, *joining[first]])
        rig.await_listening(pool.addrs[first])
        if rig.call(*abandon).returncode == 0:
            counts["abandoned"] += 1
            empty(*joining[first])
            rig.await_listening(*pool.addrs)


pairs = zip(groups, groups[1:] + groups[:1], strict=True)
threads = [threading.Thread(target=write, args=pair, daemon=True) for pair in pairs]
for thread in threads:
    thread.start()
time.sleep(1)
until = time.time() + int(sys.argv[2])
while time.time() < until:
    step()
    wrong += [(n, it.returncode) for n, it in pool.children.items() if it.poll() is not None]
for first in range(2):
    finish(*growth(first), *BRIEF)
    empty(first)
finish("cluster", "status", *at, "--check")
ended.set()
for thread in threads:
    thread.join()


def value(group, key):
    return int(rig.run("get", *at, "--group", group, key)[0]["value"] or 0)


for group, receiver in zip(groups, groups[1:] + groups[:1], strict=True):
    debit, (low, high) = value(group, "debit"), bounds[group]
    rig.within(40, lambda receiver=receiver, debit=debit: value(receiver, "credit") >= debit, 0.5)
    dump = rig.run("dump", *at, "--group", group, "--without-letters")
    messages = sum(it.get("key", "").startswith("m/") for it in dump)
    if not low <= debit == messages == value(receiver, "credit") <= high:
        wrong.append((group, low, high, debit, messages, value(receiver, "credit")))
rig.verdict(not wrong, f"{wrong[:2]} {dict(counts)}")
