"""A leader hands over if it "cannot be reached by its clients", and "three quarters of the commits have stopped".

Four sound partitions take 7 commits a second each, at random moments, from a client that is never troubled. Six other
clients lose 30% of their packets, to and from all nodes alike, so no other leader would serve them better. No leader
should move. With `steady` the sound client sends 50 a second to each partition, evenly, and a value of 500 kB every
20 s. With `control` no packet is lost.
"""

import os
import sys

import isolation

isolation.isolate(network=True)
os.environ["TMPDIR"] = "/dev/shm"

import collections
import contextlib
import itertools
import random
import subprocess
import threading
import time

from pools import Pool

from rig import TMP, lines, need, parse, spawn, system, verdict_now

GID, SECONDS, is_steady = 4242, 60, "steady" in sys.argv
system("ip", "link", "set", "lo", "up")
log = (TMP / "log").open("ab")
pool = Pool(partitions=4, replicas=3, shards=4, stderr=log.fileno()).form()
groups = [pool.group_in(partition) for partition in range(4)]


class Load:
    def __init__(self, requests, wrap=()):
        self.child = spawn("apply", *pool.at, "--group=g", wrap=wrap, stdin=-1, stdout=-1)
        self.sent, self.waits, self.failed = collections.deque(), [], 0
        threading.Thread(target=self.send, args=[requests], daemon=True).start()
        threading.Thread(target=self.read, daemon=True).start()

    def send(self, requests):
        with contextlib.suppress(OSError, ValueError):
            for group, op, pause in requests:
                self.sent.append(time.monotonic())
                self.child.stdin.write(lines([{"group": group, "ops": [op]}]).encode())
                self.child.stdin.flush()
                time.sleep(pause)

    def read(self):
        for line in self.child.stdout:
            self.waits.append(time.monotonic() - self.sent.popleft())
            self.failed += "error" in parse(line.decode())[0]


ADD = {"op": "add", "key": "n", "by": 1}


def at_random(rate):
    while True:
        yield random.choice(groups), ADD, random.expovariate(rate)


def evenly():
    for n in itertools.count():
        large = (
            {"op": "put", "key": "photo", "value": os.urandom(250_000).hex()}
            if n % 4000 < 4
            else None
        )
        yield groups[n % 4], large or ADD, 0.005


sound = Load(evenly() if is_steady else at_random(28))
lossy = [Load(at_random(2), ["setpriv", f"--regid={GID}", "--clear-groups"]) for _ in range(6)]
time.sleep(5)
need(all(it.waits for it in [sound, *lossy]), "a client has not begun")
sound.waits.clear()
rules = f"""table ip lossy {{
    chain out {{ type filter hook output priority 0; meta skgid {GID} ct mark set 1; }}
    chain in {{ type filter hook input priority 0; ct mark 1 numgen random mod 100 < 30 drop; }}
}}
"""
if "control" not in sys.argv:
    need(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft failed")
time.sleep(SECONDS)
waits = sorted(sound.waits)
need(
    len(waits) > 20 * SECONDS and waits[len(waits) // 2] < 0.1, "this machine cannot carry the load"
)
handovers = (TMP / "log").read_text().count("its callers cannot reach it")
verdict_now(
    handovers == 0,
    f"{handovers} handovers for lost callers in {SECONDS} s. The sound client had {len(waits)} answers and "
    f"{sound.failed} errors, p50 {1000 * waits[len(waits) // 2]:.0f} ms, longest {1000 * waits[-1]:.0f} ms",
)
