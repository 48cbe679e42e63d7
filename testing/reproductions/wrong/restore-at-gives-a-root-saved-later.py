"""`restore --at TIME` should give "a root saved by that time" (restore.md), also if a commit
was waiting for a majority then.

Both followers are paused for 8 s, and TIME is in the middle of that. From each copy's backup it must be
refused, and `--in-flight` must give either root. Times before and after the pause must be answered.
The same goes for `cluster restore`.
With `control` the commit is sent after the pause, and all must be answered.
"""

import signal
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from rig import TMP, Cluster, Json, call, lines, need, next_line, parse, run, spawn, verdict, within

(TMP / "places").mkdir()
cluster = Cluster("--backup-to", TMP / "places", "--backup-every", "2s").form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "good")
time.sleep(2)
before = datetime.now(UTC)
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
after = datetime.now(UTC)
time.sleep(2)


def restored(place, when, *flags):
    store = Path(tempfile.mkdtemp(dir=TMP))
    done = call("restore", "--from", place, "--dir", store, "--at", when.isoformat(), *flags)
    if done.returncode:
        need("--in-flight" in done.stderr + done.stdout, f"restore failed: {done.stderr}")
        return "refused"
    return run("get", "--dir", store, "--shard", 1, "k")[0]["value"]


def planned(when, *flags):
    done = call(
        "cluster",
        "restore",
        "--from",
        TMP / "places",
        "--dry-run",
        "--at",
        when.isoformat(),
        *flags,
    )
    if done.returncode:
        return "refused" if "--in-flight" in done.stderr + done.stdout else "failed"
    return "good" if parse(done.stdout)[0]["seq"] < receipt["seq"] else None


cases = [(before,), (at,), (at, "--in-flight=drop"), (at, "--in-flight=keep"), (after,)]
expected = (
    ["good"] * 4 + [None] if "control" in sys.argv else ["good", "refused", "good", None, None]
)
need(within(30, lambda: planned(after) != "failed"), "no scheduled backup covers the time")
found = [[planned(*case) for case in cases]]
for n in cluster.nodes:
    run("backup", "--dir", cluster.dirs[n], "--to", TMP / f"place{n}")
    found.append([restored(TMP / f"place{n}", *case) for case in cases])
verdict(
    found == [expected] * 4,
    f"the delete was saved {saved_after:.1f} s after TIME; the restores give k = {found}",
)
