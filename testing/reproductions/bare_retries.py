"""Checks bare identities on a quiet pool: bare_retries.py SEED REPLICAS SECONDS.

One caller repeats commits under every identity that it was ever handed, between and during kills,
stops, pauses and moves. A failure and a receipt must be final, retries must end, and a commit and
its letter must apply once if it was saved, and otherwise never.
"""

import random
import signal
import sys
import time
from collections import Counter
from dataclasses import dataclass

from pools import Pool

from rig import call, need, stop, verdict, within
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

seed, replicas, seconds = map(int, sys.argv[1:4])
dice, counts, events, jobs = random.Random(seed), Counter(), [], []
pool = Pool(replicas=replicas).form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
patient = Client(pool.at[1], timeout=40).group(name)


@dataclass
class Job:
    key: str
    commit: Commit
    identities: list
    final: object = None


def note(kind, *rest):
    counts[kind] += 1
    events.append((kind, *rest))


def check(holds, what):
    if not holds:
        print(*events[-40:], sep="\n")
        verdict(False, what)


def attempt(group, job):
    identity = dice.choice([job.identities[-1], dice.choice(job.identities)])
    try:
        told = group.commit(job.commit, identity).seq
        note("saved", identity, told)
    except (Conflict, Refused, Unknown) as error:
        note(type(error).__name__, identity, str(error)[:90])
        if isinstance(error, Unknown):
            job.identities.append(error.identity)
            return False
        told = "failed"
    check(job.final in (None, told), f"{job.key} was told {job.final}, and then {told}")
    job.final = told
    return True


def pick():
    if not jobs or dice.random() < 0.4:
        key = f"job{len(jobs)}"
        commit = Commit().add("", "gate", 0).add("", key, 1)
        jobs.append(Job(key, commit.send(receiver, Commit().add("", key, 1)), [Identity(key, 1)]))
        return jobs[-1]
    return dice.choice(jobs[-6:])


def disturb(kind):
    home = pool.locate(name)
    hasty = Client(pool.at[1], timeout=0.4).group(name)
    if dice.random() < 0.7:
        attempt(hasty, pick())
    nodes = dice.sample(pool.nodes(home), dice.randint(1, replicas))
    note(kind, nodes)
    if kind == "move":
        call("cluster", "move", *pool.at, "--group", name, "--to", 1 - home)
    for n in nodes:
        if kind == "kill":
            pool.kill(n)
        elif kind == "stop":
            stop(pool.children[n])
        elif kind != "move":
            pool.children[n].send_signal(signal.SIGSTOP)
    for _ in range(dice.randrange(3)):
        attempt(hasty, pick())
    if kind == "pause-kill":
        pool.kill(*nodes)
    for n in nodes:
        if kind == "pause":
            pool.children[n].send_signal(signal.SIGCONT)
        elif kind != "move":
            pool.start(n)


began = time.monotonic()
while time.monotonic() - began < seconds:
    draw = dice.random()
    if draw < 0.12:
        gate = dice.choice("xx0")
        note("gate", gate)
        try:
            patient.commit(Commit().put("", "gate", gate))
        except Refused:
            note("gate refused")
    elif draw < 0.35:
        disturb(dice.choice(["kill", "stop", "pause", "pause-kill", "move"]))
    else:
        job = pick()
        if not attempt(patient, job) and dice.random() < 0.5:
            check(any(attempt(patient, job) for _ in range(5)), f"{job.key} stays unknown")

patient.commit(Commit().put("", "gate", "0"))
other = Client(pool.at[1]).group(receiver)
for job in jobs:
    check(any([attempt(patient, job) for _ in range(5)]), f"{job.key} stays unknown")
patient.commit(Commit().put("", "end", "").send(receiver, Commit().put("", "end", "1")))
need(within(60, lambda: other.get("", "end")), "the last letter did not come")
for job in jobs:
    found = [getattr(it.get("", job.key), "value", None) for it in (patient, other)]
    check(found == [None if job.final == "failed" else b"1"] * 2, f"{job.key} gave {found}")
verdict(True, f"{len(jobs)} commits: {dict(counts)}")
