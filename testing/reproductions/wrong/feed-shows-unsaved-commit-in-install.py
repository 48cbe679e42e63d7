"""A feed on a node's directory should never give a commit that was not saved, also while that node
installs a peer's image.

A leader writes a commit that reaches nobody, and dies. The others save another commit under that
seq, and go on until their history (16 MiB here) has passed it. The old leader returns and fetches
an image, while `watch --dir` follows its directory. Its syncs take 50 ms.
"""

import os
import signal
import subprocess
import time

from rig import TMP, Cluster, call, fill, lines, need, parse, put, run, spawn, verdict, within

log = (TMP / "log").open("ab")
cluster = Cluster("--history", "16MiB", stderr=log.fileno()).form()
old = cluster.leader()
others = [n for n in cluster.nodes if n != old]
rest = ",".join(cluster.addrs[n] for n in others)
first = run("put", "--addr", cluster.addr, "--shard", 1, "k", "first")[0]["seq"]
time.sleep(3)
with (TMP / "feed").open("wb") as out:
    feed = spawn("watch", "--dir", cluster.dirs[old], "--from", first, stdout=out)

# Too large for the paused followers' socket buffers, so neither gets all of it.
unsaved = spawn("apply", "--addr", cluster.addrs[old], "--timeout", "1s", stdin=subprocess.PIPE)
time.sleep(0.5)
for n in others:
    cluster.children[n].send_signal(signal.SIGSTOP)
unsaved.communicate(
    lines([{"ops": [put(shard, "phantom", "x" * 900_000) for shard in range(8)]}]).encode()
)
cluster.kill(old)
for n in others:
    cluster.children[n].send_signal(signal.SIGCONT)

real = run("put", "--addr", rest, "--shard", 1, "k", "second")[0]["seq"]
need(real == first + 1, "the large commit was saved after all")
fill(rest, list(range(4000)), 8)


def is_gone(n):
    return call("watch", "--dir", cluster.dirs[n], "--from", first, "--until", real).returncode != 0


need(
    within(
        30,
        lambda: run("put", "--addr", rest, "--shard", 1, "k", "more") and all(map(is_gone, others)),
        4,
    ),
    "their history did not end",
)
need(feed.poll() is None and not (TMP / "feed").read_text(), "the feed moved too soon")

cluster.start(old, flags=["--fsync-delay", os.environ.get("SYNC", "50ms")])
need(within(60, cluster.healthy), "the old leader did not catch up")
need("installed seq" in (TMP / "log").read_text(), "it needed no image")
time.sleep(1)
shown = [
    (it["seq"], it["ops"][0]["key"]) for it in parse((TMP / "feed").read_text()) if "ops" in it
]
verdict(
    all(key != "phantom" for _, key in shown),
    f"seq {real} was saved as a put of 'k'; the feed gave {shown}",
)
