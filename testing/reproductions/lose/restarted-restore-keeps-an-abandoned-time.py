"""A restore never falls back to an older backup by itself. `cluster restore --at` is given a time that
is too early, and a node's crash interrupts it after partition 0. The operator empties all the
directories, as the command advises, and restores the newest backups. Every group must then have its
newest value, or the command must refuse. With `control`, the first run is left out.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, kill, need, run, spawn, verdict, within


def blank() -> None:
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it, ignore_errors=True)
    pool.start(*pool.children)


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", replicas=3).form()
groups = [pool.group_in(it) for it in (0, 1)]
for value in ("old", "new"):
    early = time.strftime("%FT%TZ", time.gmtime(time.time() - 1))
    for group in groups:
        run("put", *pool.at, "--group", group, "k", value)
    time.sleep(5)
restore = ("cluster", "restore", "--from", backups, pool.topology, "--take-over")
blank()
if "control" not in sys.argv:
    first = spawn(*restore, "--at", early)
    need(within(60, (pool.dirs[0] / "member").exists, 0.001), "partition 0 was not begun")
    pool.kill(3)
    time.sleep(5)
    kill(first)
    need(not (pool.dirs[3] / "member").exists(), "the interruption came too late")
    pool.start(3)
    refusal = call(*restore)
    need("empty all of their directories" in refusal.stdout + refusal.stderr, "no such advice")
    blank()
if (done := call(*restore)).returncode:
    # It says that they go back to their newest backups, which is what is wanted.
    need("was recreated or restored" in done.stderr, done.stderr)
    run(*restore, "--accept-data-loss")
values = [run("get", *pool.at, "--group", it, "k")[0]["value"] for it in groups]
verdict(values == ["new", "new"], f"the restore exited with 0, and the partitions have {values}")
