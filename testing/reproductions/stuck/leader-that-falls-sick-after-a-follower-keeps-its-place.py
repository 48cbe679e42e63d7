"""A sick leader "hands over in about 2 seconds": if it pauses, is starved or loses packets (Q169).

A partition takes 20 commits a second. One follower is starved for 40 s, and recovers. Five seconds later the leader falls
sick: it stands still for 60 ms in every 200, or with `worse` for 150. Another node must lead within 15 s.
With `brief` the follower is starved for 10 s. With `control` no follower is starved first.
"""

import contextlib
import os
import signal
import sys
import threading
import time

os.environ["TMPDIR"] = "/dev/shm"
from rig import TMP, Cluster, lines, need, put, spawn, verdict_now

log = (TMP / "log").open("ab")
cluster = Cluster("--memory", "32MiB", stderr=log.fileno()).form()
time.sleep(8)  # Leadership settles in its zone.
client, waits = spawn("apply", "--addr", cluster.addr, stdin=-1, stdout=-1), []


def load():
    with contextlib.suppress(OSError, ValueError):
        while True:
            began = time.monotonic()
            client.stdin.write(lines([{"ops": [put(0, "k", str(began))]}]).encode())
            client.stdin.flush()
            client.stdout.readline()
            waits.append(time.monotonic() - began)
            time.sleep(0.05)


def stutter(node, stopped, running):
    for how, seconds in (signal.SIGSTOP, stopped), (signal.SIGCONT, running):
        cluster.children[node].send_signal(how)
        time.sleep(seconds)


def handovers():
    return (TMP / "log").read_text().count("handing over")


threading.Thread(target=load, daemon=True).start()
leader, end = cluster.leader(), time.monotonic() + (10 if "brief" in sys.argv else 40)
while time.monotonic() < end and "control" not in sys.argv:
    stutter((leader + 1) % 3, 0.18, 0.02)
time.sleep(5)
need(cluster.leader() == leader, "the leader changed before its fault")
before, began = handovers(), time.monotonic()
waits.clear()
stopped = 0.15 if "worse" in sys.argv else 0.06
while handovers() == before and time.monotonic() < began + 45:
    stutter(leader, stopped, 0.2 - stopped)
took = time.monotonic() - began
verdict_now(
    took < 15,
    f"after {took:.1f} s it {'has' if handovers() > before else 'has not'} handed over; the longest of {len(waits)} commits took {1000 * max(waits, default=0):.0f} ms",
)
