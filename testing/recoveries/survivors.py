"""Forces a leader on again and again, and refills its partition at once, in several ways.

PYTHONPATH=testing/reproductions python testing/recoveries/survivors.py SEED SECONDS

The survivor has every saved commit, so none may be lost, and the backups must come to have them.
"""

import random
import shutil
import sys
import time

from rig import TMP, Cluster, call, lines, put, run, spawn, verdict, within

SEED, SECONDS = map(int, sys.argv[1:3])
dice, began, saved = random.Random(SEED), time.time(), []


def expect(holds, why):
    if not holds:
        print(cluster.problems(), flush=True)
        verdict(False, why)


def save():
    keys = [f"{len(saved) + n:08}" for n in range(20)]
    text = lines({"ops": [put(0, key, "v" * 200)]} for key in keys)
    done = call("apply", "--addr", cluster.addr, stdin=text)
    expect(done.returncode == 0, f"no commit: {done.stderr[-200:]}")
    saved.extend(keys)


def has_all(*where):
    page = run("scan", *where, "--shard", 0, "--limit", 100_000)[0]
    return [it["key"] for it in page["entries"]] == saved


def is_backed_up():
    shutil.rmtree(look := TMP / "look", ignore_errors=True)
    run("restore", "--from", backups / "partition-0", "--dir", look)
    return has_all("--dir", look)


(backups := TMP / "backups").mkdir()
flags = ("--memory", "32MiB", "--history", "4s", "--backup-to", backups, "--backup-every", "1s")
cluster, crew = Cluster(*flags, spares=2).form(), {0, 1, 2}
addrs = cluster.addrs
while time.time() < began + SECONDS:
    save()
    time.sleep(dice.choice((0, 5)))
    survivor = cluster.leader()
    lost, blank = sorted(crew - {survivor}), sorted(set(cluster.nodes) - crew)
    for n in lost:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n])
    cluster.addr, at = addrs[survivor], ("--addr", addrs[survivor])
    way, alone = dice.choice(("in place", "in turn", "together")), dice.random() < 0.4
    print(f"{time.time() - began:6.1f}", way, alone, flush=True)
    force = ["cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at]
    force += ["--off", ",".join(addrs[n] for n in lost), *["--one-copy"] * alone]
    expect(within(30, lambda force=force: not call(*force).returncode, 0.5), "no recovery")
    if alone:
        save()
    if way == "in place":
        cluster.start(*lost)
    else:
        swaps = [("cluster", "replace", addrs[lost[n]], addrs[blank[n]], *at) for n in range(2)]
        for child in [spawn(*it) for it in swaps if way == "together"]:
            child.wait()
        for swap in swaps:
            expect(not (done := call(*swap)).returncode, done.stderr[-250:])
        crew = {survivor, *blank}
        cluster.start(*lost)
    save()
    expect(within(40, cluster.healthy, 0.5), "it does not heal")
    expect(has_all(*at), "commits are lost")
    expect(within(20, is_backed_up, 1), "the backups lack commits")
verdict(True, f"{len(saved)} commits")
