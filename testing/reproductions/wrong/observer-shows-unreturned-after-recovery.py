"""After `cluster force-recover`, an observer should show only roots that some commit returned.

The survivor lagged when the other two were lost, so it had heard that some `seq`s were returned
which it never got. New commits take those `seq`s, and each of their callers is killed before its
answer. With `control` the survivor has caught up before the loss.
"""

import sys
import time

from rig import TMP, Cluster, call, kill, lines, need, parse, put, run, spawn, verdict, within

cluster = Cluster().form()
survivor = (cluster.leader() + 1) % 3
addr = cluster.addrs[survivor]
cluster.stop(survivor)
cluster.start(
    survivor, flags=("--fsync-delay", "600ms")
)  # a slow disk, so that it lags, and a caller can be killed in time
need(within(60, cluster.healthy), "the slow node did not catch up")


def look():
    return call("get", "--dir", cluster.dirs[survivor], "--shard", 1, "k")


(TMP / "load").write_text(lines({"ops": [put(2, f"k{n}", "v")]} for n in range(100_000)))
load = spawn("apply", "--addr", cluster.addr, "--in-flight", 1, stdin=(TMP / "load").open())
time.sleep(3)
if "control" in sys.argv:
    kill(load)
    need(within(60, cluster.healthy), "the slow node did not catch up")
    time.sleep(3)
for node in {0, 1, 2} - {survivor}:
    cluster.kill(node)
kill(load)
time.sleep(5)
start = run("cluster", "force-recover", "--partition", 0, "--addr", addr, "--accept-data-loss")[0][
    "seq"
]

(TMP / "load").write_text(lines({"ops": [put(1, "k", "unanswered")]} for _ in range(200)))
for _ in range(10):
    with (TMP / "answers").open("ab") as answers:
        caller = spawn(
            "apply", "--addr", addr, "--in-flight", 200, stdin=(TMP / "load").open(), stdout=answers
        )
    time.sleep(0.3)
    kill(caller)
    time.sleep(1.5)
need(not (TMP / "answers").read_text(), "a caller got an answer")
head = run("status", "--addr", addr)[0]["seq"]
need(head > start, "no commit arrived")
live = look()
cluster.stop(survivor)
cluster.start(survivor)
time.sleep(3)
later = look()
shown = [it["seq"] for done in (live, later) for it in parse(done.stdout)]
verdict(
    len(shown) == 2 and max(shown) <= start,
    f"no caller got an answer from seq {start} to {head}; an observer shows {shown}, the last after a restart. {live.stderr}",
)
