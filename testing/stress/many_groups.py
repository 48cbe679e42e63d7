"""A partition with millions of groups neither stalls nor passes its memory bound.

    many_groups.py [--groups N] [--memory MIB]

Partition 0 has N groups on three copies. A fifth of them have a timer, a fifth keep a letter that
they sent to partition 1, and one in 1,250 is held. Other groups there get 200 requests a second
throughout. It prints a table, and exits with 1 if any row misses. The full size is 5,000,000, which
takes 12 cores, 10 GB of `TMPDIR` and ten minutes. See `pinned.py` for how to run it.
"""

import argparse
import bisect
import contextlib
import hashlib
import itertools
import math
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pools import Pool

import shardroot
from rig import TMP, Json, call, lines, need, parse, peak_mib, run, spawn, verdict, within

from harness import usage

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--groups", type=int, default=50_000)
parser.add_argument("--memory", type=int, default=512, help="each node's, in MiB")
ARGS = parser.parse_args()
FIFTH, HOLDS, WAITING = ARGS.groups // 5, ARGS.groups // 1250, ARGS.groups // 50
BOUND_MIB = ARGS.memory + 128
WATCH_S = 10 if ARGS.groups >= 1_000_000 else 3
BEGAN, WAITS = time.monotonic(), TMP / "waits"
rows: list[tuple[str, str, str, bool]] = []
peaks: dict[int, int] = {}


class RoomyPool(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            flags = "--memory", f"{ARGS.memory}MiB", "--history", "256MiB"
            self.children[n] = spawn("serve", *where, *flags)

    def kill(self, *nodes: int) -> None:
        note_peaks()
        super().kill(*nodes)

    def leader(self) -> int:
        def find() -> list[str]:
            found = parse(call("status", *self.at, "--partition", 0).stdout)
            nodes = (node for it in found for node in it.get("nodes", []))
            return [it["addr"] for it in nodes if it["role"] == "leader"]

        need(within(60, find), "partition 0 has no leader")
        return self.addrs.index(find()[0])


def say(what: str) -> None:
    note_peaks()
    print(f"{time.monotonic() - BEGAN:4.0f} s, {max(peaks.values())} MiB: {what}", file=sys.stderr)


def row(what: str, figure: float, most: float, unit: str) -> None:
    rows.append((what, f"{figure:.3g} {unit}", f"{most:.3g} {unit}", figure <= most))
    say(f"{what}: {rows[-1][1]}")


def note_peaks() -> None:
    for n, child in pool.children.items():
        if child.poll() is None:
            peaks[n] = max(peaks.get(n, 0), peak_mib(child))


def position(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()[:12]


def names_in(partition: int, stem: str, count: int) -> list[str]:
    firsts = [it["positions"][:12] for it in RANGES]

    def is_there(name: str) -> bool:
        return RANGES[bisect.bisect(firsts, position(name)) - 1]["partition"] == partition

    names = (f"{stem}{n}" for n in itertools.count())
    return list(itertools.islice(filter(is_there, names), count))


def apply(requests: Iterable[str]) -> None:
    child = spawn("apply", *pool.at, stdin=subprocess.PIPE)
    assert child.stdin
    child.stdin.writelines(it.encode() for it in requests)
    child.stdin.close()
    need(child.wait() == 0, "a commit failed")


def put(names: list[str], has_timer: bool = False) -> None:
    def line(nth: int, name: str) -> str:
        timer = f',"expire_after":"{1 + nth % 720}h"' * has_timer
        return f'{{"group":"{name}","ops":[{{"op":"put","key":"m/1","value":"hi"{timer}}}]}}\n'

    apply(itertools.starmap(line, enumerate(names)))


def send(senders: list[str], receivers: list[str], key: str) -> None:
    ops = f'[{{"op":"add","key":"{key}","by":1}}]'
    pairs = zip(senders, receivers, strict=False)
    apply(f'{{"group":"{a}","ops":[],"send":[{{"group":"{b}","ops":{ops}}}]}}\n' for a, b in pairs)


def have(names: list[str], key: str, value: str) -> bool:
    gets = lines({"group": it, "get": {"key": key}} for it in names)
    found = parse(call("apply", *pool.at, stdin=gets).stdout)
    return len(found) == len(names) and all(it.get("value") == value for it in found)


def await_letters(receivers: list[str], key: str) -> None:
    def have_come() -> bool:
        return have(receivers[::499], key, "1") and have(receivers, key, "1")

    need(within(900, have_come, 1), "the letters do not arrive")


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def light_load(names: list[str]) -> None:
    """Notes when each request was sent, and how long it took."""
    client, due = shardroot.Client(pool.at[1]), 0.0
    with WAITS.open("w", buffering=1) as waits:
        for n in itertools.count():
            time.sleep(max(0, due - time.monotonic()))
            group, sent = client.group(names[n % len(names)]), time.monotonic()
            due = sent + 1 / 200
            with contextlib.suppress(shardroot.Error):
                group.get("", "n") if n % 6 else group.commit(shardroot.Commit().add("", "n", 1))
            print(sent, time.monotonic() - sent, file=waits)


def threads_of(pid: int) -> Counter[str]:
    """Their CPU in seconds, by name."""
    spent: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            nanoseconds = (task / "schedstat").read_text().split()[0]
            spent[(task / "comm").read_text().strip()] += int(nanoseconds) / 1e9
    return spent


def watch() -> tuple[float, float]:
    """The cores that partition 0's leader takes, and the p99 of the light load in ms."""
    pid, began = pool.children[pool.leader()].pid, time.monotonic()
    before, by_thread = usage.cpu_seconds(pid), threads_of(pid)
    time.sleep(WATCH_S)
    cores = (usage.cpu_seconds(pid) - before) / (time.monotonic() - began)
    busiest = (threads_of(pid) - by_thread).most_common(4)
    lasting = ", ".join(f"{name} {spent / WATCH_S:.3f}" for name, spent in busiest)
    say(f"the leader takes {cores:.3f} cores, and of its lasting threads {lasting}")
    noted = (it.split() for it in WAITS.read_text().splitlines()[:-1])
    waits = [float(wait) for sent, wait in noted if float(sent) >= began]
    return cores, 1e3 * statistics.quantiles(waits, n=100)[98] if len(waits) > 1 else math.inf


def idle_cores(spells: int = 1) -> float:
    """The most in any but the first of so many. A store goes on flushing after many writes."""
    os.kill(load.pid, signal.SIGSTOP)
    try:
        return max([watch()[0] for _ in range(spells)][min(1, spells - 1) :])
    finally:
        os.kill(load.pid, signal.SIGCONT)


def erase(names: list[str]) -> float:
    def one(name: str) -> float:
        began, failed = time.monotonic(), call("erase", *pool.at, "--group", name).returncode
        return math.inf if failed else time.monotonic() - began

    return statistics.median(map(one, names))


def recovery(names: list[str], key: str) -> tuple[float, float]:
    """How long `names` take to read, and a new letter of the first to arrive."""
    reading = seconds(lambda: within(120, lambda: have(names, "m/1", "hi")))

    def write() -> None:
        send(names[:1], receivers[:1], key)
        within(120, lambda: have(receivers[:1], key, "1"))

    return reading, seconds(write)


def after(what: str, figures: Iterable[tuple[float, float]]) -> None:
    reading, letter = map(max, zip(*figures, strict=True))
    row(f"After {what}, groups read", reading, 2, "s")
    row(f"After {what}, a new letter arrives", letter, 2, "s")


def await_partition() -> None:
    def serves() -> bool:
        return call("put", *pool.at, "--group", others[0], "serves", "yes").returncode == 0

    took = seconds(lambda: need(within(300, serves), "partition 0 is down"))
    say(f"partition 0 serves after {took:.1f} s")


def move(part: Json) -> tuple[float, float]:
    first, last = part["positions"].split("-")
    run("cluster", "move", *pool.at, "--range", part["positions"], "--to", 1)
    return recovery([it for it in sample if first <= position(it) <= last], f"moved/{first}")


pool = RoomyPool(partitions=2, replicas=3, shards=1024).form()
RANGES = sorted(run("ranges", *pool.at), key=lambda it: it["positions"])
users, others = names_in(0, "u", ARGS.groups), names_in(0, "other", 60)
receivers = names_in(1, "r", FIFTH)
timed, senders, held = users[-FIFTH:], users[:FIFTH], users[FIFTH : FIFTH + HOLDS]
sample = users[7 :: ARGS.groups // 2000] + held[::10]
load = multiprocessing.get_context("fork").Process(target=light_load, args=(others,), daemon=True)
load.start()

# Each erased user has sent a letter and had one.
few, many = names_in(0, "few", 5), names_in(0, "many", 5)
put(users[:1000] + few + many)
send(few + many, many + few, "hello")
await_letters(few + many, "hello")
usual_erasure = erase(few)

put(users[1000:-FIFTH])
put(timed, has_timer=True)
say(f"{ARGS.groups} groups, {FIFTH} with timers")
with ThreadPoolExecutor(4) as threads:
    hold = "legal-hold", "set", *pool.at, "--name", "case", "--no-wait", "--group"
    list(threads.map(lambda name: run(*hold, name), held))
say(f"{HOLDS} holds")
send(senders, receivers, "kept")
await_letters(receivers, "kept")
say(f"{FIFTH} letters kept")

row("An idle leader", idle_cores(5), 0.05, "cores")
erasure = erase(many)
row("`erase` of one user", erasure, 1, "s")
row("The same, against a thousand groups", erasure / usual_erasure, 2, "times")

pool.kill(leader := pool.leader())
await_partition()
after("a failover", [recovery(sample, "failover")])
pool.start(leader)
time.sleep(WATCH_S)
row("An idle leader, just after that", idle_cores(), 0.05, "cores")

pool.kill(*pool.nodes(0))
pool.start(*pool.nodes(0))
await_partition()
after("a restart of all copies", [recovery(sample, "restart")])
time.sleep(WATCH_S)

usual = watch()[1]
pool.kill(*pool.nodes(1))
send(users[2 * FIFTH :], receivers[:WAITING], "late")
row(f"A leader with {WAITING} letters for a dead partition", idle_cores(5), 0.05, "cores")
row(f"Others' p99 meanwhile, against {usual:.1f} ms", watch()[1] / usual, 2, "times")
says = "letters wait: those to partition 1" in call("cluster", "status", *pool.at).stdout
rows.append(("`cluster status` says that they wait", "yes" if says else "no", "", says))
pool.start(*pool.nodes(1))
say(f"they arrive in {seconds(lambda: await_letters(receivers[:WAITING], 'late')):.0f} s")

own = [it for it in RANGES if it["partition"] == 0]
moved = own[: -(-len(own) // 5)]
after(f"a move of {ARGS.groups * len(moved) // len(own)} groups", [move(it) for it in moved])

note_peaks()
row("The highest peak of any node's memory", max(peaks.values()), BOUND_MIB, "MiB")
load.kill()
print("| | Measured | At most | |\n|---|---|---|---|")
for what, figure, most, holds in rows:
    print(f"| {what} | {figure} | {most} | {'' if holds else 'Missed'} |")
verdict(all(it[3] for it in rows), f"{sum(not it[3] for it in rows)} of {len(rows)} rows miss")
