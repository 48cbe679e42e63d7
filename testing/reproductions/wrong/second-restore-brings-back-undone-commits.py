"""`cluster restore` needs a flag for a partition that was restored after its last backup (restore.md).

With the default period, `--at` undoes bad commits. The pool is lost at once, and is restored
again. The catalogue's nodes pause for a second, to force the usual order. `control` has a short period.
"""

import shutil
import signal
import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, need, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=3, replicas=3).form()
groups = [pool.group_in(n) for n in range(3)]
restore = "cluster", "restore", "--from", backups, pool.topology, "--take-over"


def write(value):
    for group in groups:
        run("put", *pool.at, "--group", group, "k", value)
    time.sleep(4)


def values():
    return [run("get", *pool.at, "--group", it, "k")[0]["value"] for it in groups]


def lose_all():
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)


def catalogue(what):
    for n in 9, 10, 11:
        pool.children[n].send_signal(what)


write("good")
moment = datetime.now(UTC).isoformat()
time.sleep(2)
write("bad")
if "control" not in sys.argv:
    pool.flags = ("--backup-to", backups)
lose_all()
first = spawn(*restore, "--at", moment)
need(within(30, lambda: any((it / "member").exists() for it in pool.dirs), 0.002), "no partition")
catalogue(signal.SIGSTOP)
time.sleep(1)
catalogue(signal.SIGCONT)
need(first.wait(60) == 0 and set(values()) == {"good"}, "the first restore failed")
lose_all()
done = call(*restore)
if done.returncode and "--accept-data-loss" in done.stderr:
    verdict(True, "it is refused")
need(not done.returncode, done.stderr)
verdict(set(values()) == {"good"}, f"exit 0 with no flag, and the groups have {values()}")
