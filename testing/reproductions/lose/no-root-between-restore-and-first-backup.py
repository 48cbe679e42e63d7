"""With a period far below the history, every root should be restorable (backup.md), also those
that follow a `cluster restore`.

The restored cluster waits a period for the lease. Its first backup then leaves out all commits
since the restore, which the nodes still have, with no warning. With `control` the cluster is only
restarted.
"""

import shutil
import sys

from rig import TMP, Cluster, call, need, parse, run, verdict, within

PERIOD = 10
places = TMP / "places"
places.mkdir()
place = places / "partition-0"
cluster = Cluster("--backup-to", places, "--backup-every", f"{PERIOD}s").form()


def save(value):
    return run("put", "--addr", cluster.addr, "--timeout", "20s", "--shard", 1, "k", value)[0][
        "root_seq"
    ]


def is_backed_up(seq):
    return any(
        it.get("seq", 0) >= seq for it in parse(call("backup", "list", "--from", place).stdout)
    )


first = save("before")
need(within(4 * PERIOD, lambda: is_backed_up(first), 0.3), "there was no backup")
cluster.stop(*cluster.nodes)
if "control" not in sys.argv:
    for folder in cluster.dirs:
        shutil.rmtree(folder)
cluster.start(*cluster.nodes)
if "control" not in sys.argv:
    run("cluster", "restore", "--from", places, "--take-over")

good = save("good")
last = save("a mistake")
need(within(4 * PERIOD, lambda: is_backed_up(last), 0.3), "there was no later backup")
restore = call("restore", "--from", place, "--dir", TMP / "restored", "--seq", good)
verdict(restore.returncode == 0, f"restore --seq {good}: {restore.stderr or restore.stdout}")
