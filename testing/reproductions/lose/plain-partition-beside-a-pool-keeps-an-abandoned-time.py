"""restore.md: no commit is backed up until every partition exists, with a pool's catalogue
(1066). A pool has a plain partition beside it. `cluster restore --at` is interrupted before the
catalogue, and given up. A restore of the newest backups must give the plain partition's newest value.
With `control`, the first run is left out.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, free_addrs, kill, need, run, spawn, verdict, within


def blank() -> None:
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it, ignore_errors=True)
    pool.start(*pool.children)


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()
pool.addrs += free_addrs(1)
pool.dirs.append(TMP / "plain")
pool.start(4)
run("cluster", "add-partition", "--plain", f"z0={pool.addrs[4]}", *pool.at)
keys = [(*pool.at, "--group", "g", "k"), (*pool.at, "--partition", 1, "--shard", 0, "k")]
for value in ("old", "new"):
    early = datetime.now(UTC).isoformat()
    time.sleep(2)
    for key in keys:
        run("put", *key, value)
    time.sleep(3)
restore = ("cluster", "restore", "--from", backups, "--take-over")
blank()
if "control" not in sys.argv:
    first = spawn(*restore, "--at", early)
    need(within(60, (pool.dirs[0] / "member").exists, 0.001), "partition 0 was not begun")
    pool.kill(1)
    time.sleep(6)
    kill(first)
    need(not (pool.dirs[1] / "member").exists(), "the interruption came too late")
    blank()
if (done := call(*restore)).returncode:
    # It says that they go back to their newest backups, which is what is wanted.
    need("was recreated or restored" in done.stderr, done.stderr)
    run(*restore, "--accept-data-loss")
values = [run("get", *key)[0]["value"] for key in keys]
verdict(values == ["new", "new"], f"the restore exited with 0, and the partitions have {values}")
