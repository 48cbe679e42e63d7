"""An erased value leaves the backups after `--history` and `--backup-keep` (guides.md).

A value is deleted and purged, and a backup follows. Before `--backup-keep` has passed, the partition is
forced to recover, and loses nothing. It then stays quiet. With `control` there is no recovery.
"""

import os
import shutil
import sys
import time

from rig import TMP, Cluster, call, lines, need, put, run, verdict, within

KEEP_S, SECRET = 15, os.urandom(16).hex()
(backups := TMP / "backups").mkdir()
schedule = "--backup-to", backups, "--backup-every", "1s", "--backup-keep", f"{KEEP_S}s"
cluster = Cluster(*schedule).form()
at, source = ("--addr", cluster.addr), ("--from", backups / "partition-0")


def commit(op):
    return run("apply", *at, stdin=lines([{"ops": [op]}]))[0]["seq"]


def backups_at(seq):
    return [it["backup"] for it in run("backup", "list", *source) if it.get("seq") == seq]


def is_readable():
    shutil.rmtree(TMP / "look", ignore_errors=True)
    call("restore", *source, "--backup", number, "--dir", TMP / "look")
    return SECRET in call("dump", "--dir", TMP / "look").stdout


seq = commit(put(1, "k", SECRET))
time.sleep(3)
need(within(20, lambda: backups_at(seq)), "it was not backed up")
number = backups_at(seq)[0]
seq = commit({"op": "delete", "shard": 1, "key": "k"})
run("compact", *at, "--purge")
need(within(20, lambda: backups_at(seq)) and is_readable(), "the delete was not backed up")
if "control" not in sys.argv:
    for n in 1, 2:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n])
    force = "cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at
    need(within(10, lambda: not call(*force).returncode, 0.5), "it did not recover")
    cluster.start(1, 2)
is_gone = within(3 * KEEP_S, lambda: not is_readable(), 1)
verdict(is_gone, f"the value is still restored: {not is_gone}. The status: {cluster.problems()}")
