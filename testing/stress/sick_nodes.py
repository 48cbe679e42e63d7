"""A sick machine costs no more than a dead one. It needs root, `nft`, `mkfs.ext4` and `fsfreeze`.

    sick_nodes.py [--rate COMMITS] [--width CORES] [FAULT...]

Each fault strikes a new pool's leader under the customer's load, and lasts. It holds if commits and
reads are back within twice their usual p99 in 3 s, after one election. The usual p99 is that of the
same pool before the fault. `overload` is no fault of one node, and must bring no election.
"""

import argparse
import contextlib
import os
import signal
import statistics
import subprocess
import threading
from collections.abc import Callable, Iterator

from isolation import isolate

isolate(network=True)

from pools import Pool  # noqa: E402

from rig import TMP, Json, need, next_line, run, spawn, system, verdict, volume  # noqa: E402

BEFORE, AFTER, LIMIT = 6, 10, 3
# Each node runs in a group of its own, by which the packet filter knows it.
FIRST_GROUP = 61000

Fault = Callable[["Rig", int], contextlib.AbstractContextManager[None]]


class Rig(Pool):
    """Three copies on `width` cores each, of which the first has a file system to itself."""

    def __init__(self, name: str, width: int) -> None:
        cores = sorted(os.sched_getaffinity(0))
        need(len(cores) >= 4 * width, f"this needs {4 * width} cores")
        self.cores = [cores[n * width : (n + 1) * width] for n in range(3)]
        self.cores.append(cores[3 * width : 6 * width])
        self.disk = volume(f"{name}-disk", "ext4", "4G") if name == "stalls" else TMP
        flags = ("--fsync-delay", "1ms", "--history", "256MiB")
        super().__init__(*flags, partitions=1, replicas=3, name=name)

    def on(self, place: int) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, self.cores[place]))]

    def start(self, *nodes: int) -> None:
        self.dirs[0] = self.disk / self.dirs[0].name
        for n in nodes:
            where = ("--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n])
            with (TMP / f"{self.name}-{n}.log").open("ab") as log:
                words = ("serve", *where, *self.flags)
                self.children[n] = spawn(
                    *words, wrap=self.on(n % 3), stderr=log, group=FIRST_GROUP + n
                )

    def leader(self) -> int:
        nodes = run("cluster", "status", *self.at)[0]["partitions"][0]["nodes"]
        return next(self.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader")

    def elections(self) -> int:
        logs = (TMP / f"{self.name}-{n}.log" for n in range(3))
        return sum(log.read_text().count("elected term=") for log in logs)


@contextlib.contextmanager
def now_and_then(
    begin: Callable[[], None], end: Callable[[], None], span: float, gap: float
) -> Iterator[None]:
    over = threading.Event()

    def repeat() -> None:
        while not over.is_set():
            begin()
            over.wait(span)
            end()
            over.wait(gap)

    (thread := threading.Thread(target=repeat, daemon=True)).start()
    yield
    over.set()
    thread.join()


@contextlib.contextmanager
def dropping(*rules: str) -> Iterator[None]:
    # Marked as it is sent and dropped as it arrives, so that the sender's kernel is not told.
    marks = "".join(f"{rule} meta mark set 1; " for rule in rules)
    out = f"chain o {{ type filter hook output priority 0; {marks} }}"
    into = "chain i { type filter hook input priority 0; meta mark 1 drop; }"
    system("nft", f"table ip sick {{ {out}; {into}; }}")
    yield
    system("nft", "delete table ip sick")


@contextlib.contextmanager
def death(rig: Rig, n: int) -> Iterator[None]:
    rig.kill(n)
    yield


def pauses(rig: Rig, n: int) -> contextlib.AbstractContextManager[None]:
    tell = rig.children[n].send_signal
    return now_and_then(lambda: tell(signal.SIGSTOP), lambda: tell(signal.SIGCONT), 0.2, 0.3)


@contextlib.contextmanager
def starvation(rig: Rig, n: int) -> Iterator[None]:
    loop = [*rig.on(n), "timeout", str(2 * AFTER), "sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(loop) for _ in range(12 * len(rig.cores[n]))]
    yield
    for busy in loops:
        busy.terminate()
        busy.wait()


def stalls(rig: Rig, _: int) -> contextlib.AbstractContextManager[None]:
    freeze, thaw = (("fsfreeze", flag, rig.disk) for flag in ("-f", "-u"))
    return now_and_then(lambda: system(*freeze), lambda: system(*thaw), 0.38, 0.6)


def loss(rig: Rig, n: int) -> contextlib.AbstractContextManager[None]:
    some, port = "numgen random mod 100 < 5", rig.addrs[n].split(":")[1]
    return dropping(f"meta skgid {FIRST_GROUP + n} {some}", f"tcp dport {port} {some}")


def seclusion(rig: Rig, n: int) -> contextlib.AbstractContextManager[None]:
    return dropping(f"meta skgid 0 tcp dport {rig.addrs[n].split(':')[1]}")


@contextlib.contextmanager
def overload(rig: Rig, _: int) -> Iterator[None]:
    words = ("bench", *rig.at, "--workload", "standard", "--groups", 1000, "--peak")
    flood = spawn(*words, "--duration", f"{2 * AFTER}s", wrap=rig.on(3))
    yield
    flood.kill()


FAULTS: dict[str, Fault] = {
    it.__name__: it for it in (death, pauses, starvation, stalls, loss, seclusion, overload)
}


def seconds(load: subprocess.Popen[bytes], count: int) -> list[Json]:
    rows = [next_line(load) or {} for _ in range(count)]
    need(all("second" in it for it in rows), "the load has ended")
    if any(it["wrong"] for it in rows):
        verdict(False, "wrong answers")
    return rows


def recovery(before: list[Json], after: list[Json], column: str) -> int:
    """How many seconds pass before three in a row are within twice the usual."""
    usual = statistics.median(it[column] for it in before[1:])
    sound = [0 < (it.get(column) or 0) <= 2 * usual and not it["errors"] for it in after]
    return next((at for at in range(len(after) - 2) if all(sound[at : at + 3])), len(after))


def trial(name: str, rate: int, width: int) -> bool:
    rig = Rig(name, width).form()
    assert isinstance(rig, Rig)
    while (leader := rig.leader()) != 0:
        run("cluster", "drain", rig.addrs[leader], *rig.at)
        run("cluster", "drain", "--cancel", rig.addrs[leader], *rig.at)
    words = ("bench", *rig.at, "--workload", "customer", "--groups", 1000, "--rate", rate)
    load = spawn(*words, "--duration", "60s", wrap=rig.on(3), stdout=subprocess.PIPE)
    before, elections = seconds(load, BEFORE), rig.elections()
    with FAULTS[name](rig, 0):
        after = seconds(load, AFTER)
        elections = rig.elections() - elections
    load.kill()
    rig.kill()
    took = [recovery(before, after, column) for column in ("p99_ms", "read_p99_ms")]
    longest = max(it.get("max_ms") or 0 for it in after)
    print(
        f"{name}: longest wait {longest:.0f} ms; commits back in {took[0]} s, reads in {took[1]};",
        f"{elections} elections; {sum(it['errors'] for it in after)} errors; p99",
        *(f"{it.get('p99_ms') or 0:.0f}" for it in before[-1:] + after),
        "reads",
        *(f"{it.get('read_p99_ms') or 0:.0f}" for it in before[-1:] + after),
        flush=True,
    )
    return elections == 0 if name == "overload" else elections == 1 and max(took) <= LIMIT


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--rate", type=int, default=5000)
parser.add_argument("--width", type=int, default=1)
parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAULTS))
args = parser.parse_args()
system("ip", "link", "set", "lo", "up", "mtu", 1500)
failed = [name for name in args.faults or FAULTS if not trial(name, args.rate, args.width)]
verdict(not failed, f"too slow or too restless: {', '.join(failed) or 'none'}")
