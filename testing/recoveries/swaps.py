"""Replaces live nodes under load, and loses one of the four, or crashes several, at a random step.

PYTHONPATH=testing/reproductions python testing/recoveries/swaps.py SEED SECONDS [no-catalogue]
"""

import itertools
import random
import shutil
import sys
import threading
import time

from pools import Caller

from rig import (
    TMP,
    Cluster,
    await_listening,
    call,
    kill,
    run,
    settle_doubts,
    spawn,
    verdict_now,
    within,
)

dice, began = random.Random(int(sys.argv[1])), time.time()
saved, ids, ended = [], itertools.count(), threading.Event()


def write():
    while not ended.is_set():
        caller = Caller(*at(), "--timeout", "5s")
        while not ended.is_set():
            key = f"{next(ids):07}"
            if "error" in caller.ask({"ops": [{"op": "add", "shard": 0, "key": key, "by": 1}]}):
                break
            saved.append(key)
        kill(caller.child)


def at():
    return "--addr", ",".join(cluster.addrs[n] for n in members), "--partition", 0


def start(*nodes):
    for n in nodes:
        cluster.start(n, flags=("--fsync-delay", f"{dice.choice((20, 60, 150))}ms"))


def expect(holds, why):
    if not holds:
        print(call("cluster", "status", *at()[:2], "--all").stdout)
        print((TMP / "log").read_text()[-60_000:])
        verdict_now(False, f"exits {[it.poll() for it in cluster.children.values()]}, {why}")


log = (TMP / "log").open("ab")
cluster, members = Cluster("--memory", "32MiB", spares=1, stderr=log).form(), [0, 1, 2]
settle_doubts(cluster.addr, operator=False)
cluster.stop(*cluster.nodes)
start(*cluster.nodes)
for _ in range(3):
    threading.Thread(target=write, daemon=True).start()
while time.time() < began + int(sys.argv[2]):
    expect(within(60, lambda: not call("cluster", "status", "--check", *at()).returncode), "ill")
    old, [new] = dice.choice(members), set(cluster.nodes) - set(members)
    command = ("cluster", "replace", cluster.addrs[old], cluster.addrs[new], *at()[:2])
    child = spawn(*command)
    time.sleep(delay := 0.1 * 40 ** dice.random())
    victims = dice.sample(cluster.nodes, dice.choice((1, 1, 1, 2, 4)))
    print(f"{old} to {new}: losing {victims} at {delay:.2f} s, exit {child.poll()}", flush=True)
    for n in victims:
        cluster.kill(n)
    if len(victims) == 1:
        goal = len(saved) + 10
        expect(within(30, lambda goal=goal: len(saved) > goal), "one lost node stops commits")
        if dice.random() < 0.4:
            shutil.rmtree(cluster.dirs[victims[0]])
    start(*victims)
    await_listening(*(cluster.addrs[n] for n in victims if n != old))
    kill(child)
    done = call(*command, "--timeout", "60s")
    if "already being replaced" in done.stderr:  # The new node was seated as the command looked.
        done = call(*command, "--timeout", "60s")
    has_ended = not done.returncode or f"{cluster.addrs[old]} is not." in done.stderr
    expect(has_ended, f"replace does not end: {done.stderr[-250:]}")
    members[members.index(old)] = new
    cluster.kill(old)
    shutil.rmtree(cluster.dirs[old], ignore_errors=True)
    start(old)
    wanted = set(saved)
    held = {it["key"]: it["value"] for it in run("dump", *at()) if "key" in it}
    expect(wanted <= held.keys() and set(held.values()) <= {"1"}, "a commit is lost or doubled")
verdict_now(True, f"{len(saved)} commits")
