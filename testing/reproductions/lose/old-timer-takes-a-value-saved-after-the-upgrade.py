"""Once the level is 6, "any delete of the key ends its timer", also one that 0.6.0 has stored.

A group has many messages with timers of a week, and another has a status with a timer. The pool is
upgraded. When its level is 6, the status is deleted and a lasting one is saved. With `control` that
is done only once the leader has fallen quiet.
"""

import sys
import time

from pools import Pool

import rig
from rig import call, lines, need, parse, run, stop, verdict, within

MANY = 400_000
own = rig.use_previous_release()
pool = Pool(partitions=1).form()
# The leader walks a range's groups in order of their positions, and these two are neighbours.
names = sorted(
    "abcdefghijklmnopqrstuvwxyz",
    key=lambda it: run("locate", *pool.at, "--group", it)[0]["position"],
)
busy, eve = ((*pool.at, "--group", it) for it in (names[0], names[1]))
message = {"op": "put", "lane": "c", "value": "hi", "expire_after": "7d"}
commits = (
    {"ops": [message | {"key": f"m/{n}/{k}"} for k in range(500)]} for n in range(MANY // 500)
)
run("apply", *busy, stdin=lines(commits))
LIFE = 90 if "control" in sys.argv else 30
began = time.monotonic()
run("put", *eve, "status", "at lunch", "--expire-after", f"{LIFE}s")
rig.BIN = own
for n in (1, 2, 3, 0):
    stop(pool.children[n])
    pool.start(n)
    rig.await_listening(pool.addrs[n])


def levels():
    found = parse(call("cluster", "status", *pool.at, "--all").stdout)
    return {n.get("level") for it in found for p in it["partitions"] for n in p["nodes"]}


def seq():
    return run("apply", *eve, stdin='{"ops":[]}\n')[0]["seq"]


need(within(40, lambda: levels() == {6}, 0.3), f"the level stays: {levels()}")
risen = time.monotonic()
time.sleep(2)
while "control" in sys.argv and seq() != (time.sleep(3) or seq()):
    pass
run("delete", *eve, "status")
run("put", *eve, "status", "on leave", "--if-absent")
after = time.monotonic() - risen
need(time.monotonic() - began < LIFE - 1, "the machine is too slow")
time.sleep(began + LIFE + 3 - time.monotonic())
now = run("get", *eve, "status")[0]["value"]
verdict(
    now == "on leave", f"a lasting status, saved {after:.0f} s after the level rose, is now {now}"
)
