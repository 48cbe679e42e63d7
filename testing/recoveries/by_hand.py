"""Mixes letters, compactions, moves and backups by hand, and then restores or recreates.

PYTHONPATH=testing/reproductions python testing/recoveries/by_hand.py SEED SECONDS

Unless that is refused, each letter whose commit survives must apply once. Backups that were made
after everything else must not be refused.
"""

import itertools
import random
import shutil
import sys
import time
from collections import Counter

from pools import Pool

from rig import TMP, await_listening, call, lines, parse, run, stop, verdict, within

SEED, SECONDS = map(int, sys.argv[1:3])
PARTITIONS = range(3)


def play(seed):
    dice, place, story = random.Random(seed), TMP / f"backups{seed}", []
    # Only a schedule leaves the map that `cluster restore` needs.
    place.mkdir()
    pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=3, name=f"p{seed}")
    pool.form(dice.choice(["0s", "0s", "1h"]))
    time.sleep(4)
    for child in pool.children.values():
        stop(child)
    pool.flags = ()
    pool.start(*pool.children)
    await_listening(*pool.addrs)
    groups = [pool.group_in(dice.choice([0, 1, 1, 2]), stem) for stem in "abc"]
    sent = {}

    def back_up(partition):
        story.append(("backup", partition))
        pool.return_root(partition)
        run(
            "backup",
            "--durable",
            "--dir",
            pool.dirs[partition],
            "--to",
            place / f"partition-{partition}",
        )

    def value(group, key):
        got = parse(call("get", *pool.at, "--group", group, key, "--timeout", "4s").stdout)
        return got[0].get("value") if got and "error" not in got[0] else "unserved"

    for partition in PARTITIONS:
        back_up(partition)
    for step in range(dice.randint(4, 12)):
        kind, (group, other) = dice.choice("llmmb"), dice.sample(groups, 2)
        if kind == "l":
            ops = [{"op": "add", "key": (key := f"k{step}"), "by": 1}]
            commit = {"group": group, "ops": ops, "send": [{"group": other, "ops": ops}]}
            run("apply", *pool.at, stdin=lines([commit]))
            within(20, lambda at=(other, key): value(*at) == "1")
            sent[key] = group, other
            story.append((key, group, other))
        elif kind == "m":
            to = dice.choice([it for it in PARTITIONS if it != pool.locate(group)])
            pool.move(group, to)
            story.append(("move", group, to))
        else:
            back_up(dice.choice(PARTITIONS))
        if dice.random() < 0.5:
            run("compact", *pool.at, "--group", group)
            story.append(("compact", group))
    is_fresh = dice.random() < 0.25
    for partition in dice.sample(PARTITIONS, 3 if is_fresh else dice.randint(0, 2)):
        back_up(partition)

    lost = dice.choice([None, None, None, *PARTITIONS])
    nodes = list(pool.children) if lost is None else [lost]
    pool.kill(*nodes)
    for node in nodes:
        shutil.rmtree(pool.dirs[node])
    words = "restore", "--from", place, pool.topology, "--take-over"
    if lost is not None:
        run("restore", "--from", place / f"partition-{lost}", "--dir", pool.dirs[lost])
        words = "add-partition", "--recreate", lost, f"z={pool.addrs[lost]}"
        words += "--addr", pool.addrs[(lost + 1) % 3]
    pool.start(*nodes)
    await_listening(*pool.addrs)
    done = call("cluster", *words)
    print(seed, story, lost, done.returncode, repr(done.stderr[-300:]), flush=True)

    def is_whole():
        pairs = [(value(a, key), value(b, key)) for key, (a, b) in sent.items() if {a, b} <= served]
        return all(to == "1" or (at, to) == (None, None) for at, to in pairs)

    if done.returncode and (is_fresh or "--accept-data-loss" not in done.stderr):
        verdict(False, f"seed {seed} is refused: {done.stderr}")
    outcome = "refused"
    if not done.returncode:
        if not within(40, lambda: all(value(it, "k") != "unserved" for it in groups)):
            print(call("cluster", "status", *pool.at).stdout, flush=True)
        served = {it for it in groups if value(it, "k") != "unserved"}
        outcome = f"with {len(served)} groups"
        if not within(40, is_whole, 0.5):
            verdict(False, f"seed {seed} loses or doubles a letter")
    pool.kill()
    for it in (*pool.dirs, place):
        shutil.rmtree(it, ignore_errors=True)
    return f"{words[0]} {outcome}"


end = time.time() + SECONDS
seeds = itertools.takewhile(lambda _: time.time() < end, itertools.count(SEED))
verdict(True, str(dict(Counter(map(play, seeds)))))
