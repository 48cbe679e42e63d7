"""Dumps groups to random past times from encrypted backups, and judges each by the record.

The pool starts on 0.4.0 (SHARDROOT_0_4) and is upgraded. Then come kills, emptied disks, rekeys,
full backups and restores, beside letters and moves. PLACE is a folder's name, or a loopback
server's s3:// URL. Refused commands are counted and printed, and do not fail the run.

    export PYTHONPATH=testing/reproductions
    python testing/recoveries/moments.py SEED SECONDS REPLICAS PERIOD PLACE
"""

import collections
import os
import random
import re
import shutil
import sys
import threading
import time
from datetime import UTC, datetime

from pools import Caller, Pool

import rig
from rig import TMP, call, parse, run

SEED, SECONDS, REPLICAS, PERIOD_S = map(int, sys.argv[1:5])
NEW, KEY, PLACE = rig.BIN, TMP / "key", sys.argv[5]
GROUPS, EARLY_S = [f"g{n}" for n in range(4)], 1.1
dice, began, ended = random.Random(SEED), time.time(), threading.Event()
record, tally, wrong = {it: [] for it in GROUPS}, collections.Counter(), []


def say(*words):
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def set_keys(*keys):
    (TMP / "draft").write_text("\n".join(keys))
    (TMP / "draft").rename(KEY)


def write(group):
    caller = Caller(*pool.at)
    while not ended.wait(random.choice((0.02, 0.02, 0.1, 2))):
        asked = time.time()
        letter = {"group": random.choice(GROUPS), "ops": [{"op": "add", "key": "n", "by": 1}]}
        own = [{"op": "put", "key": "t", "value": repr(asked)}]
        if "error" in caller.ask({"group": group, "ops": own, "send": [letter]}):
            rig.kill(caller.child)
            caller = Caller(*pool.at)
        else:
            record[group].append((asked, time.time()))
    rig.kill(caller.child)


def move():
    while not ended.wait(1.5):
        where = "--group", random.choice(GROUPS), "--to", random.randrange(3)
        call("cluster", "move", *pool.at, *where, "--timeout", "3s")


def note(what, done):
    why = re.sub(r"\d+", "N", done.stderr.split("error:")[-1][:150]) if done.returncode else "ok"
    tally[what, why] += 1
    if done.returncode:
        say(what, done.stderr.split("error:")[-1][:300].strip())
    return not done.returncode


def judge(moment):
    group, at = dice.choice(GROUPS), datetime.fromtimestamp(moment, UTC).isoformat()
    done = call("dump", *source, "--group", group, "--at", at, "--without-letters")
    if note("dump", done):
        got = max(
            (float(it["value"]) for it in parse(done.stdout) if it.get("key") == "t"), default=0
        )
        least = max((it[0] for it in record[group] if it[1] < moment - EARLY_S), default=0)
        if not least <= got <= moment:
            wrong.append((group, at, got - moment, least - moment))
            say("WRONG", wrong[-1], done.stdout)
    else:
        say("  that was for", f"{moment - began:.1f}")


def disturb():
    node = dice.randrange(3 * REPLICAS)
    kind = dice.choice(["kill", "rekey", "full"] + ["empty"] * (REPLICAS == 3))
    say(kind, node)
    if kind == "rekey":
        set_keys(new := os.urandom(32).hex(), KEY.read_text())
        cut = rig.spawn("backup", "rekey", *source)
        time.sleep(dice.random() / 20)
        rig.kill(cut)
        if note("rekey", call("backup", "rekey", *source)):
            set_keys(new)
    elif kind == "full":
        to = "--to", f"{PLACE}/partition-{node // REPLICAS}", "--backup-key", KEY
        note("full", call("backup", "--dir", pool.dirs[node], *to, "--full", "--durable"))
    else:
        pool.kill(node)
        if kind == "empty":
            shutil.rmtree(pool.dirs[node])
        pool.start(node)


if not PLACE.startswith("s3:"):
    (PLACE := TMP / PLACE).mkdir()
source = "--from", PLACE, "--backup-key", KEY
set_keys(os.urandom(32).hex())
rig.BIN = os.environ["SHARDROOT_0_4"]
flags = "--backup-to", PLACE, "--backup-key", KEY, "--backup-every", f"{PERIOD_S}s"
pool = Pool(*flags, "--backup-keep", "200s", partitions=3, replicas=REPLICAS).form()
spans = []
while time.time() < began + SECONDS and not wrong:
    ended.clear()
    threads = [threading.Thread(target=write, args=(it,), daemon=True) for it in GROUPS]
    threads += [threading.Thread(target=move, daemon=True)] * bool(spans)
    for thread in threads:
        thread.start()
    since = time.time() + 4
    time.sleep(5)
    if not spans:
        rig.BIN = NEW
        for crew in dice.sample([*map(pool.nodes, range(3)), [*pool.children][-3:]], 4):
            pool.kill(*crew)
            pool.start(*crew)
            time.sleep(3)
    for _ in range(4):
        disturb()
        time.sleep(6)
    spans.append((since, time.time()))
    ended.set()
    for thread in threads:
        thread.join()
    time.sleep(3 * PERIOD_S + 3)
    for _ in range(40):
        judge(dice.uniform(*dice.choice(spans[-2:])))
    for n in range(3):
        note("check", call("backup", "check", "--from", f"{PLACE}/partition-{n}", *source[2:]))
    before = [run("dump", *pool.at, "--group", it)[1:] for it in GROUPS]
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)
    run("cluster", "restore", *source, "--take-over")
    run("cluster", "auto", *pool.at, "--balance", "off", "--linger", "0s")
    time.sleep(3)
    if before != [run("dump", *pool.at, "--group", it, "--without-letters")[1:] for it in GROUPS]:
        wrong.append("a restore differs")
    say("restored", dict(tally))
if wrong:
    pool.kill()
    (TMP / "record").write_text(repr(record))
    say("kept in", shutil.copytree(TMP, TMP.parent / f"moments-{SEED}"))
rig.verdict_now(not wrong, f"{sum(map(len, record.values()))} commits, {wrong}")
