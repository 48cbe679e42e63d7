"""Restores to N times around commits that were sent between stops, crashes and pauses.

PYTHONPATH=testing/reproductions python testing/recoveries/times.py SEED REPLICAS SECONDS N SYNC_MS

A root must have no commit that was saved after its time, and every one whose receipt came over a
second before it. A time that is refused must be one that `--in-flight` settles.
"""

import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime

import shardroot
from rig import TMP, call, free_addrs, kill, parse, run, settle_doubts, spawn, stop, verdict
from shardroot import Client, Commit

from harness.launch import three_zones, topology

SEED, REPLICAS, SECONDS, TIMES, SYNC_MS = map(int, sys.argv[1:6])
BACKUPS, EARLY_S = TMP / "backups", 1.05
dice, addrs, children, commits = random.Random(SEED), free_addrs(REPLICAS), {}, []


def start(addr):
    where = ("--cluster", TMP.name, "--dir", TMP / addr, "--listen", addr, "--memory", "32MiB")
    flags = ("--backup-to", BACKUPS, "--backup-every", "3s", "--fsync-delay", f"{SYNC_MS}ms")
    children[addr] = spawn("serve", *where, *flags)


def write(pauses):
    while time.time() < ends:
        with suppress(shardroot.Error), Client(",".join(addrs), timeout=5) as client:
            while time.time() < ends:
                sent = time.time()
                seq = client.commit(Commit().add(0, "k", 1)).seq
                commits.append((sent, time.time(), seq))
                time.sleep(random.choice(pauses))


def restore(moment, *flags):
    shutil.rmtree(TMP / "restored", ignore_errors=True)
    where = ("--from", BACKUPS / "partition-0", "--dir", TMP / "restored")
    done = call("restore", *where, "--at", datetime.fromtimestamp(moment, UTC).isoformat(), *flags)
    return done.stderr.strip() if done.returncode else parse(done.stdout)[0]["seq"]


def judge(moment):
    least = max((seq for _, got, seq in commits if got < moment - EARLY_S), default=0)
    unsaved = (seq for sent, _, seq in commits if sent + SYNC_MS / 1000 > moment)
    most = min(unsaved, default=sys.maxsize) - 1
    kept = dropped = restore(moment)
    if is_refused := "--in-flight" in str(kept):
        kept, dropped = (restore(moment, "--in-flight", it) for it in ("keep", "drop"))
    if isinstance(kept, int) and isinstance(dropped, int) and kept >= least and dropped <= most:
        return "in flight" if is_refused else "restored"
    print(f"at {moment - began:.3f}: {dropped} or {kept}, not {least} to {most}", flush=True)
    return "wrong"


BACKUPS.mkdir()
for addr in addrs:
    start(addr)
settings = dict(cluster=TMP.name, replicas=REPLICAS, shards=4)
(TMP / "topology.toml").write_text(topology(three_zones(addrs), [addrs], **settings))
run("cluster", "init", TMP / "topology.toml")
if REPLICAS > 1:
    settle_doubts(",".join(addrs))
began, ends = time.time(), time.time() + SECONDS
threads = [threading.Thread(target=write, args=([0, 0, 0, 0.1, 0.4, 2],)) for _ in range(3)]
for thread in threads:
    thread.start()
while time.time() < ends - 5:
    time.sleep(dice.uniform(1, 4))
    addr, fault = dice.choice(addrs), dice.choice((kill, stop, None))
    print(f"{time.time() - began:.3f}", fault.__name__ if fault else "pause", flush=True)
    fault(children[addr]) if fault else children[addr].send_signal(signal.SIGSTOP)
    time.sleep(dice.choice((0.1, 0.7, 0.9, 2)))
    start(addr) if fault else children[addr].send_signal(signal.SIGCONT)
for thread in threads:
    thread.join()
time.sleep(8)
later = sorted((it for it in commits if it[0] > began + 2), key=lambda it: it[0] - it[1])
picks = dice.choices(later, k=TIMES // 2) + dice.choices(later[:15], k=TIMES // 2)
counts = Counter(judge(dice.uniform(it[0], it[1] + dice.choice((0, 0, 1)))) for it in picks)
verdict(not counts["wrong"], f"{len(commits)} commits, and times: {dict(counts)}")
