"""A restore's catalogue "may be the old one if that still serves" (restore.md).

The partitions' machines are lost, and the catalogue is whole. Its nodes are restarted just before
`cluster restore`, which should wait for the election. With `control` it is run later.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, await_listening, call, need, parse, run, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form()
run("put", *pool.at, "--group", "acme", "k", "v")
time.sleep(3)
restore = ("cluster", "restore", "--from", backups, pool.topology, "--take-over")
need(within(30, lambda: call(*restore, "--dry-run").returncode == 0), "there are no backups")
pool.kill(0, 1)
for lost in pool.dirs[:2]:
    shutil.rmtree(lost)
pool.start(0, 1)
await_listening(*pool.addrs)
pool.kill(2, 3, 4)
pool.flags += ("--fsync-delay", "50ms")  # Or the election may end before the command asks.
pool.start(2, 3, 4)
time.sleep(10 * ("control" in sys.argv))
done = call(*restore, "--timeout", "60s")
if done.returncode:
    need("empty directories" in done.stderr, done.stderr)
    verdict(False, done.stderr.split("error:")[-1])
[found] = parse(call("get", *pool.at, "--group", "acme", "k").stdout)
verdict(found["value"] == "v", "the restore went on with the old catalogue")
