"""After an interruption, the same `cluster restore` resumes. A pool is restored on its old addresses,
with no topology, and a catalogue's node crashes before the last step. The command is killed, and run
again once that is back, and must leave a pool that serves. With `control`, it is not interrupted.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, kill, need, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", replicas=3).form()
run("put", *pool.at, "--group", "acme", "k", "v")
time.sleep(4)
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
pool.start(*pool.children)
restore = ("cluster", "restore", "--from", backups, "--take-over")
if "control" not in sys.argv:
    first = spawn(*restore)
    need(within(60, (pool.dirs[3] / "member").exists, 0.001), "partition 1 was not created")
    pool.kill(6)
    time.sleep(5)
    kill(first)
    need(not (pool.dirs[6] / "member").exists(), "the interruption came too late")
    pool.start(6)
code = call(*restore).returncode
health = call("cluster", "status", *pool.at, "--check").returncode
read = call("get", *pool.at, "--group", "acme", "k", "--timeout", "20s")
verdict(read.returncode == 0, f"restore exits {code}, status --check {health}, get: {read.stdout}")
