"""Deletes and purges secrets while groups move and nodes fail, and then searches every file.

Meanwhile letters count between groups, and observers verify the live directories.
"""

import argparse
import base64
import random
import re
import shutil
import signal
import sys
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "reproductions"))

from pools import Pool

import rig

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=120)
parser.add_argument("--replicas", type=int, default=3)
parser.add_argument("--slow", action="store_true", help="no purge: wait up to 16 minutes")
parser.add_argument("--keep", type=Path, help="a new folder for the disks of a failure")
args = parser.parse_args()
rng, counts, failures, faults = random.Random(args.seed), Counter(), [], threading.Lock()
(place := rig.TMP / "backups").mkdir()
flags = "--backup-to", place, "--backup-every", "1s", "--backup-keep", "20s"
pool = Pool(*flags, *["--history", "10s"] * args.slow, partitions=3, replicas=args.replicas)
pool.topology.write_text(pool.topology.read_text().replace("shards = 32", "shards = 256"))
pool.form()
ends, buried = time.monotonic() + args.seconds, []
NODES, STEADY = range(3 * args.replicas), ["a", "b", "c"]
sent, doubted = Counter(), Counter()


def check(name, holds, evidence):
    counts[name] += 1
    if not holds:
        failures.append(name)
        print("FAILED", name, str(evidence)[:700], flush=True)


def apply(group, *commits):
    done = rig.call("apply", *pool.at, "--group", group, stdin=rig.lines(commits))
    return rig.parse(done.stdout)


def save(group, **commit):
    rig.need(rig.within(120, lambda: any("seq" in it for it in apply(group, commit))), "no commit")


def holders(needle):
    found = []
    for folder in pool.dirs:
        for path in folder.rglob("*"):
            try:
                found += [str(path.relative_to(rig.TMP))] * (needle.encode() in path.read_bytes())
            except OSError:
                continue
    return found


def move(group):
    command = "cluster", "move", *pool.at, "--group", group, "--to", rng.randrange(3)
    mover = rig.spawn(*command)
    if rng.random() < 0.3:
        time.sleep(rng.uniform(0, 0.1))
        counts["cancels"] += rig.call(*command, "--cancel").returncode == 0
    counts["moves"] += mover.wait() == 0


def bury():
    """Gives a group a secret, and deletes it. It returns the group, and what must then be gone."""
    group, secret = (base64.b32encode(rng.randbytes(15)).decode().lower() for _ in range(2))
    put, sender = {"op": "put", "lane": "c", "key": "s/1", "value": secret}, rng.choice(STEADY)
    if is_letter := rng.random() < 0.5:
        save(sender, ops=[], send=[{"group": group, "ops": [put]}])
        got = "get", *pool.at, "--group", group, "--lane", "c", "s/1"
        rig.need(rig.within(120, lambda: secret in rig.call(*got).stdout), "no letter")
    else:
        thanks = {"group": sender, "ops": [put | {"value": "thanks"}]}
        save(group, ops=[put], send=[thanks] * rng.randrange(2))
    for _ in range(rng.randrange(3)):
        move(rng.choice([group, group, sender]))
    way = rng.choice(["erase", "erase", "delete", "put", "expire", "rule"])
    if way in ("erase", "expire"):
        save(group, ops=[{"op": "expire", "lane": "c", "keys": "*/1", "before_seq": 2**60}])
    if way == "erase":
        erase = "erase", *pool.at, "--group", group
        rig.need(rig.within(120, lambda: '"root_seq"' in rig.call(*erase).stdout), "no erasure")
    elif way == "rule":
        save(group, ops=[{"op": "set_retention", "keys": "s/", "after": "1s"}])
        dump = "dump", *pool.at, "--group", group, "--without-letters"
        is_gone = lambda it: it.returncode == 0 and secret not in it.stdout  # noqa: E731
        check("P208 a key expires", rig.within(90, lambda: is_gone(rig.call(*dump)), 0.5), group)
        save(group, ops=[{"op": "set_retention", "keys": "s/", "after": None}])
    elif way == "put":
        save(group, ops=[put | {"value": "other"}])
    elif way == "delete":
        save(group, ops=[{"op": "delete", "lane": "c", "key": "s/1"}])
    return group, (way, is_letter), [secret] + [group] * (way != "put")


def purge():
    for group, story, needles in [bury() for _ in range(3)]:
        tries = []

        def is_purged(group=group, tries=tries):
            tries.append(rig.call("compact", *pool.at, "--group", group, "--purge"))
            return tries[-1].returncode == 0

        has_ended = rig.within(6, is_purged, 0.3)
        counts["purges under faults"] += has_ended
        with faults:
            has_ended = has_ended or rig.within(90, is_purged, 0.5)
            check("P218 a purge ends", has_ended, tries[-1].stderr + tries[-1].stdout[-400:])
            buried.extend([(story, needles[0], -1e9)] * has_ended)  # It must not come back.
            for needle in needles * has_ended:
                found = holders(needle)
                check("P79 P217 no file has it", not found, (story, needle == group, needle, found))


def compact():
    group, story, needles = bury()
    command = "erase" if story[0] == "erase" else "compact", *pool.at, "--group", group
    rig.need(rig.within(120, lambda: rig.call(*command).returncode == 0), "no compaction")
    buried.append((story, needles[0], time.monotonic()))


def post():
    sender, receiver = rng.choice(STEADY), rng.choice(STEADY)
    letter = {"group": receiver, "ops": [{"op": "add", "lane": "n", "key": sender, "by": 1}]}
    for it in apply(sender, *[{"ops": [], "send": [letter]}] * 5):
        sent[sender, receiver] += "seq" in it
        doubted[sender, receiver] += it.get("error") == "unknown"


def verify():
    done = rig.call("verify", "--dir", pool.dirs[rng.choice(NODES)])
    if done.returncode:
        counts[re.sub(r"\S*\d\S*", "N", f"(verify: {done.stderr}{done.stdout}")[:200]] += 1
    return done


def fault():
    with faults:
        node, kind = rng.choice(NODES), rng.choice(["kill", "term", "pause", "wipe"])
        child, status = pool.children[node], ("cluster", "status", *pool.at, "--check")
        if kind == "wipe" and (args.replicas == 1 or rig.call(*status).returncode):
            return
        counts[kind] += 1
        if kind == "pause":
            child.send_signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0.2, 3))
            child.send_signal(signal.SIGCONT)
            return
        (rig.stop if kind == "term" else rig.kill)(child)
        if kind == "wipe":
            with observing:
                shutil.rmtree(pool.dirs[node])
        time.sleep(rng.uniform(0, 1.5))
        pool.start(node)
        if kind == "wipe":
            time.sleep(2)
            rig.within(60, lambda: not rig.call(*status).returncode, 0.3)


def observe():
    with observing:
        done = verify()
    text = done.stdout + done.stderr
    check("P50 a sound store verifies", not done.returncode or "damage" not in text, text)


def keep(step, pause):
    def loop():
        try:
            while time.monotonic() < ends:
                step()
                time.sleep(pause)
        except BaseException:
            check("Run: no caller fails", False, traceback.format_exc()[-600:])

    (thread := threading.Thread(target=loop, daemon=True)).start()
    return thread


observing = threading.Lock()
erasing = keep(compact if args.slow else purge, 0)
for thread in [erasing, keep(post, 0.1), keep(fault, 2), keep(observe, 0.05)]:
    thread.join()
for story, secret, at in sorted(buried, key=lambda it: it[0] == ("erase", True)):
    # An erasure leaves its letters to their couriers.
    due = max(ends + 60, at + 960 * (story == ("erase", True)))
    rig.within(max(1, due - time.monotonic()), lambda it=secret: not holders(it), 5)
    check("P221 no file has it in time", not (found := holders(secret)), (story, secret, found))
for (sender, receiver), least in sent.items():

    def count(sender=sender, receiver=receiver):
        (found,) = rig.run("get", *pool.at, "--group", receiver, "--lane", "n", sender)
        return int(found["value"] or 0)

    rig.within(60, lambda least=least: count() >= least, 0.5)
    is_right = least <= count() <= least + doubted[sender, receiver]
    check("P109 each letter applies once", is_right, (sender, receiver, least, count()))
print(*(f"{times:8,}  {name}" for name, times in sorted(counts.items())), sep="\n")
if failures and args.keep:
    pool.kill()
    shutil.copytree(rig.TMP, args.keep)
rig.verdict_now(not failures, f"{len(failures)} violations, with {sent.total()} letters")
