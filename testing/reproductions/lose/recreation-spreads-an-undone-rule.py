"""Nothing goes unasked. A mistaken rule for every group is undone with `cluster restore --at`. Before
its first new backup, partition 1 is lost, and recreated by the manual. The operator then sets a rule
for other keys. The key in partition 0, which has had no fault since the restore, must stay. With
`control`, the restored nodes have made a backup before the loss.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within


def value() -> str | None:
    return run("get", *pool.at, "--group", group, "m/1")[0].get("value")


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form()
group = pool.group_in(0)
run("put", *pool.at, "--group", group, "m/1", "hi")
time.sleep(4)
before = time.strftime("%FT%TZ", time.gmtime(time.time() - 1))
run("retention", "set", *pool.at, "--groups", "--keys", "m/", "--after", "2s")
time.sleep(4)
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
if "control" not in sys.argv:
    pool.flags = ()  # In place of a first backup that takes hours.
pool.start(*pool.children)
run("cluster", "restore", "--from", backups, pool.topology, "--take-over", "--at", before)
need(value() == "hi", "the restore did not bring the key back")
time.sleep(4)
pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", backups / "partition-1", "--dir", pool.dirs[1])
pool.start(1)
recreate = ("cluster", "add-partition", "--accept-data-loss", "--recreate", 1, f"z={pool.addrs[1]}")
if call(*recreate, "--addr", pool.addrs[0]).returncode:
    verdict(True, "the recreation was refused")
time.sleep(5)
need(value() == "hi", "the key went too soon")
listed = run("retention", "list", "--addr", pool.addrs[0], "--groups")
run("retention", "set", *pool.at, "--groups", "--keys", "typing/", "--after", "1h")
is_gone = within(10, lambda: value() is None, 0.5)
rules = [it["keys"] for it in run("retention", "list", *pool.at, "--groups")]
verdict(not is_gone, f"m/1 is {value()!r}. The rules were {listed}, and are {rules}")
