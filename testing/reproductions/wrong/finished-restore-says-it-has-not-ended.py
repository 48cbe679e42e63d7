"""A restored partition takes its backups over at once, and `cluster status` is true (backup.md).

A pool is restored with the default `--backup-every`. The catalogue's nodes are paused for a second
just before its creation, to force the usual order. With `control` the period is 2 s.
"""

import shutil
import signal
import sys
import time

from pools import Pool

from rig import TMP, call, need, parse, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "2s", partitions=3, replicas=3).form()


def epochs():
    places = [backups / f"partition-{n}" for n in range(3)]
    lists = [run("backup", "list", "--from", it) for it in places]
    return [[it["epoch"] for it in each if "epoch" in it][-1] for each in lists]


def untaken():
    return [n for n, epoch in enumerate(epochs()) if epoch == old[n]]


def problems():
    status = parse(call("cluster", "status", *pool.at).stdout)
    messages = [it["message"] for each in status for it in each["problems"]]
    return [it for it in messages if "has a slow disk" not in it]  # A loaded machine has.


def catalogue(what):
    for n in 3, 4, 5:
        pool.children[n].send_signal(what)


run("put", *pool.at, "--group", "g", "k", "v")
time.sleep(8)
old = epochs()
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
if "control" not in sys.argv:
    pool.flags = ("--backup-to", backups)
pool.start(*pool.children)
restore = spawn("cluster", "restore", "--from", backups, pool.topology, "--take-over")
need(within(30, lambda: any((it / "member").exists() for it in pool.dirs), 0.002), "no partition")
catalogue(signal.SIGSTOP)
time.sleep(1)
catalogue(signal.SIGCONT)
need(restore.wait(60) == 0, "the restore failed")
run("put", *pool.at, "--group", "g", "k", "later")
verdict(
    within(30, lambda: not untaken() and not problems(), 1),
    f"after exit 0, partitions {untaken()} have made no backup. The status: {problems()}",
)
