"""Cutting off "costs time" (guarantees.md), so the waits should end soon after the cut does.

Twelve clients share a link that carries 1,600 packets a second, and use about a third of it. Each sends one commit a
second to twelve sound partitions. The link is cut once, for 4 s. From 30 to 50 s after that, it should be as empty as
before. With `control` there is no cut. With `lone` the partitions have one copy, so no client looks for a successor.
"""

import os
import sys

import isolation

isolation.isolate(network=True)
os.environ["TMPDIR"] = "/dev/shm"

import collections
import contextlib
import random
import re
import subprocess
import threading
import time

from pools import Pool

from rig import TMP, lines, need, spawn, system, verdict_now

GID, PACKETS = 4242, 1600
system("ip", "link", "set", "lo", "up")
log = (TMP / "log").open("ab")
pool = Pool(
    partitions=12, replicas=1 if "lone" in sys.argv else 3, shards=4, stderr=log.fileno()
).form()


def nft(rules: str) -> None:
    need(subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode == 0, "nft failed")


# Only the clients' connections pass this class. Each packet counts as 1,500 bytes, and the queue has the usual length.
system(*["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
shape = "dev lo parent 1: classid 1:10 htb rate {}kbit mpu 1500 burst 30k cburst 30k quantum 60000"
system(*f"tc class add {shape.format(1200 * PACKETS)}".split())
system(*["tc", "qdisc", "add", "dev", "lo", "parent", "1:10", "pfifo", "limit", "1000"])
nft(f"""table ip link {{
    chain mine {{ type filter hook output priority 0; meta skgid {GID} ct mark set 1; }}
    chain shaped {{ type filter hook postrouting priority 0; ct mark 1 meta priority set "1:10"; }}
}}
""")
waits: list[float] = []


def send(child, sent):
    with contextlib.suppress(OSError, ValueError):
        while True:
            request = {
                "group": f"g{random.randrange(30_000)}",
                "ops": [{"op": "add", "key": "n", "by": 1}],
            }
            sent.append(time.monotonic())
            child.stdin.write(lines([request]).encode())
            child.stdin.flush()
            time.sleep(random.expovariate(1))


def read(child, sent):
    for _ in child.stdout:
        waits.append(time.monotonic() - sent.popleft())


def carried() -> int:
    return int(
        re.findall(
            r"(\d+) pkt",
            subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True),
        )[0]
    )


def watch(seconds: float) -> tuple[float, float]:
    """The link's packets a second, and the median wait."""
    waits.clear()
    before, began = carried(), time.monotonic()
    time.sleep(seconds)
    return (carried() - before) / (time.monotonic() - began), sorted(waits or [seconds])[
        len(waits) // 2
    ]


for _ in range(12):
    seeds, wrap = ",".join(pool.addrs[:3]), ["setpriv", f"--regid={GID}", "--clear-groups"]
    client = (
        spawn("apply", "--addr", seeds, "--group=g", wrap=wrap, stdin=-1, stdout=-1),
        collections.deque(),
    )
    for job in send, read:
        threading.Thread(target=job, args=client, daemon=True).start()
    time.sleep(0.5)
time.sleep(12)
# The link is wide until the clients have settled, since their start or a crowded core can fill it too.
looks = (watch(5) for _ in range(10))
usual, usual_wait = next((it for it in looks if it[0] < 0.4 * PACKETS and it[1] < 0.02), (0, 0))
need(usual, "the clients do not settle")
system(*f"tc class change {shape.format(12 * PACKETS)}".split())
if "control" not in sys.argv:
    nft("table ip cut {\n chain in { type filter hook input priority 0; ct mark 1 drop; }\n}\n")
    time.sleep(4)
    nft("delete table ip cut\n")
time.sleep(30)
late, late_wait = watch(20)
handovers = (TMP / "log").read_text().count("its callers cannot reach it")
verdict_now(
    late < 0.9 * PACKETS or late_wait < 0.25,
    f"before: {usual:.0f} packets/s, p50 {1000 * usual_wait:.0f} ms. 30 to 50 s after: {late:.0f} packets/s, "
    f"p50 {1000 * late_wait:.0f} ms. {handovers} handovers for lost callers",
)
