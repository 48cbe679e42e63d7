"""The TCP segments, both ways, and the dials of a pool's light clients, at rest and in faults.

    SHARDROOT=NODES PYTHONPATH=testing/reproductions python journal/probes/crowds.py \\
        CLIENT PARTITIONS COPIES CLIENTS RATE PHASE:SECONDS...

CLIENT is the `shardroot` that the clients run. A phase is `rest`, `warm` (each client first uses
every partition), `stall` (the clients stop for 5 s), `cut` (they lose all packets for 4 s), or
`kill` or `silent` (a zone). See journal/clients/crowds.md.
"""

# ruff: noqa: E402

import os
import sys

import isolation

isolation.isolate(network=True)
os.environ["TMPDIR"] = "/dev/shm"

import collections
import contextlib
import hashlib
import itertools
import random
import re
import signal
import subprocess
import threading
import time

from pools import Pool

import rig

client, (partitions, copies, count), rate = sys.argv[1], map(int, sys.argv[2:5]), float(sys.argv[5])
GID, log = 4242, (rig.TMP / "log").open("ab")
rig.system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=partitions, replicas=copies, shards=4, stderr=log.fileno()).form()
time.sleep(5)
hashed = ((f"g{n}", hashlib.sha256(b"g%d" % n).hexdigest()[:12]) for n in itertools.count())
spans = [it["positions"].split("-") for it in rig.run("ranges", *pool.at)]
groups = [next(name for name, at in hashed if first <= at <= last) for first, last in spans]


def nft(rules: str) -> str:
    return subprocess.run(["nft", "-f", "-"], input=rules, text=True, stdout=-1, check=True).stdout


nft(f"""table ip own {{ chain out {{ type filter hook output priority 0;
    meta skgid {GID} ct mark set 1; ct mark 1 counter;
    meta skgid {GID} tcp flags syn counter; }}; }}
""")
waits, errors, clients = [], [], []


class Client:
    def __init__(self) -> None:
        command = ["setpriv", f"--regid={GID}", "--clear-groups", client, "apply", "--group=g"]
        command += ["--addr", ",".join(pool.addrs[:3])]
        self.child = rig.cleanup.start(command, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL)
        self.sent, self.lock = collections.deque(), threading.Lock()
        for job in self.load, self.read:
            threading.Thread(target=job, daemon=True).start()

    def send(self, group: str) -> None:
        with self.lock:
            self.sent.append(time.monotonic())
            request = {"group": group, "ops": [{"op": "add", "key": "n", "by": 1}]}
            os.write(self.child.stdin.fileno(), rig.lines([request]).encode())

    def load(self) -> None:
        with contextlib.suppress(OSError, ValueError):
            while True:
                self.send(random.choice(groups))
                time.sleep(random.expovariate(rate))

    def read(self) -> None:
        for line in self.child.stdout:
            waits.append(time.monotonic() - self.sent.popleft())
            errors.extend([line] * (b'"error"' in line))


def counts() -> list[int]:
    handovers = (rig.TMP / "log").read_text().count("its callers cannot reach it")
    return [*map(int, re.findall(r"packets (\d+)", nft("list table ip own\n"))), handovers]


def drop(name: str, rule: str) -> None:
    nft(f"table ip {name} {{ chain in {{ type filter hook input priority 0; {rule} }}; }}\n")


for phase, seconds in (it.split(":") for it in sys.argv[6:]):
    before, end, zone = counts(), time.monotonic() + float(seconds), range(0, len(pool.addrs), 3)
    waits.clear(), errors.clear()
    clients = clients or [Client() for _ in range(count)]
    if phase == "warm":
        for group, it in itertools.product(groups, clients):
            it.send(group)
    elif phase == "stall":
        for sign, pause in (signal.SIGSTOP, 5), (signal.SIGCONT, 0):
            for it in clients:
                it.child.send_signal(sign)
            time.sleep(pause)
    elif phase == "cut":
        drop("cut", "ct mark 1 drop;")
        time.sleep(4)
        nft("delete table ip cut\n")
    elif phase in ("silent", "kill"):
        ports = ",".join(pool.addrs[n].split(":")[1] for n in zone)
        if phase == "silent":
            drop("zone", f"tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop;")
        pool.kill(*zone)
    time.sleep(max(0, end - time.monotonic()))
    segments, dials, handovers = (now - then for now, then in zip(counts(), before, strict=True))
    done = sorted(waits) or [0]
    print(
        f"{phase}: {len(waits)} commits, {len(errors)} failed,",
        f"{segments / len(done):.1f} segments each,",
        f"{dials} dials, {handovers} handovers, p50 {1000 * done[len(done) // 2]:.0f} ms,",
        f"longest {1000 * done[-1]:.0f} ms",
        *errors[:1],
        flush=True,
    )
rig.verdict_now(True, "")
