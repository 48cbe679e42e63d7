"""`watch --dir --no-follow` on a directory that is behind should say that it is stale, also when it
has nothing to print.
"""

import time

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster().form()
follower = (cluster.leader() + 1) % 3
dir = cluster.dirs[follower]
seen = run("put", "--addr", cluster.addr, "--shard", 1, "first", "v")[0]["seq"]
need(
    within(10, lambda: run("observe", "--dir", dir)[0]["seq"] == seen),
    "the follower did not show the first commit",
)
cursor = run("watch", "--dir", dir, "--from", 0, "--no-follow")[-1]["cursor"]
time.sleep(4)  # until its checkpoint
cluster.kill(follower)
for n in range(5):
    saved = run("put", "--addr", cluster.addr, "--shard", 1, f"k{n}", "v")[0]["seq"]
time.sleep(3)
need(run("observe", "--dir", dir)[0]["stale"], "the directory is not stale")
done = call("watch", "--dir", dir, "--from", cursor, "--no-follow")
verdict(
    done.returncode != 0 or "stale" in done.stdout + done.stderr,
    f"3 s after seq {saved} was returned, a watch from seq {seen} exits {done.returncode} with output {done.stdout!r} and errors {done.stderr!r}",
)
