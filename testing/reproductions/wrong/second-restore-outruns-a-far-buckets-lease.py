"""`cluster restore` needs a flag for a partition that was restored after its last backup (restore.md).

The bucket takes 300 ms for each request. `--at` undoes a bad commit and exits with 0. The pool confirms
a commit, is lost, and is restored again. With `control` it runs for five seconds more.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

import bucket
from pools import Pool

from rig import call, need, run, verdict

BACKUPS = "s3://bucket/backups"

pool = Pool("--backup-to", BACKUPS, "--backup-every", "1s", partitions=1).form()
at = *pool.at, "--group", "acme"
restore = "cluster", "restore", "--from", BACKUPS, pool.topology, "--take-over"


def lose_all():
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)


run("put", *at, "k", "good")
time.sleep(4)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
run("put", *at, "k", "bad")
time.sleep(4)
pool.flags = ("--backup-to", BACKUPS)
lose_all()
bucket.faults.append(lambda _: time.sleep(0.3))
run(*restore, "--at", moment)
need(run("get", *at, "k")[0]["value"] == "good", "the first restore failed")
run("put", *at, "later", "v")
time.sleep(5 * ("control" in sys.argv))
lose_all()
bucket.faults.clear()
done = call(*restore)
if done.returncode and "--accept-data-loss" in done.stderr:
    verdict(True, "it is refused")
need(not done.returncode, done.stderr)
value = run("get", *at, "k")[0]["value"]
verdict(value == "good", f"exit 0 with no flag, and the key is {value}")
