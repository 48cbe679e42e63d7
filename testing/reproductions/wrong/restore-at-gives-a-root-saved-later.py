"""`restore --at TIME` should give "a root saved by that time" (docs/backup.md), also if a commit
was waiting for a majority then.

Both followers are paused for 8 s, and TIME is in the middle of that. With `control` the commit is
sent after the pause.
"""

import signal
import subprocess
import sys
import time
from datetime import UTC, datetime

from rig import TMP, Cluster, Json, lines, need, next_line, run, spawn, verdict, within

cluster = Cluster().form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "good")
time.sleep(2)
leader = cluster.leader()
followers = [cluster.children[n] for n in cluster.nodes if n != leader]
sender = spawn(
    "apply",
    "--addr",
    cluster.addrs[leader],
    "--timeout",
    "60s",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)


def send(request: Json) -> None:
    sender.stdin.write(lines([request]).encode())
    sender.stdin.flush()


send({"ops": []})
need(next_line(sender), "the client did not connect")
mistake = {"ops": [{"op": "delete", "shard": 1, "key": "k"}]}
for follower in followers:
    follower.send_signal(signal.SIGSTOP)
time.sleep(0.05)
if "control" not in sys.argv:
    send(mistake)
time.sleep(4)
at = datetime.now(UTC)
time.sleep(4)
for follower in followers:
    follower.send_signal(signal.SIGCONT)
if "control" in sys.argv:
    send(mistake)
receipt = next_line(sender)
need(receipt and "root" in receipt, f"the delete was not saved: {receipt}")
saved_after = (datetime.now(UTC) - at).total_seconds()

need(within(30, cluster.healthy), "the partition did not recover")
time.sleep(2)
run("backup", "--dir", cluster.dirs[leader], "--to", TMP / "place")
run(
    "restore",
    "--from",
    TMP / "place",
    "--dir",
    TMP / "restored",
    "--at",
    at.strftime("%Y-%m-%d %H:%M:%S"),
)
value = run("get", "--dir", TMP / "restored", "--shard", 1, "k")[0]["value"]
verdict(
    value == "good",
    f"the delete was saved {saved_after:.1f} s after TIME, and the restore to TIME gives k = {value}",
)
