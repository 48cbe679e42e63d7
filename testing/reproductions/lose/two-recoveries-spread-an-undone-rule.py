"""Nothing goes unasked (1065). A mistaken rule for every group is undone with `cluster restore --at`.
Before the first new backup, an outage takes partition 1 and two nodes of partition 0. The one is
recreated and the other forced on, with all its commits. Partition 0's key must stay. With `control`,
partition 0 keeps its nodes.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within


def value() -> str | None:
    return run("get", *pool.at, "--group", group, "m/1")[0].get("value")


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", replicas=3).form()
group = pool.group_in(0)
run("put", *pool.at, "--group", group, "m/1", "hi")
time.sleep(4)
before = time.strftime("%FT%TZ", time.gmtime(time.time() - 1))
run("retention", "set", *pool.at, "--groups", "--keys", "m/", "--after", "2s")
time.sleep(4)
pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
pool.flags = ()  # In place of a first backup that takes hours.
pool.start(*pool.children)
run("cluster", "restore", "--from", backups, pool.topology, "--take-over", "--at", before)
need(value() == "hi", "the restore did not bring the key back")
time.sleep(4)
pool.kill(*pool.nodes(1))
for n in pool.nodes(1):
    shutil.rmtree(pool.dirs[n])
if "control" not in sys.argv:
    pool.kill(1, 2)
    force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss")
    need(within(30, lambda: not call(*force, "--addr", pool.addrs[0]).returncode, 1), "no recovery")
run("restore", "--from", backups / "partition-1", "--dir", pool.dirs[3])
pool.start(*pool.nodes(1))
crew = [f"z{n % 3}={pool.addrs[n]}" for n in pool.nodes(1)]
recreate = ("cluster", "add-partition", "--accept-data-loss", "--recreate", 1)
run(*recreate, *crew, "--addr", pool.addrs[0])
is_gone = within(20, lambda: value() is None, 0.5)
rules = [it["keys"] for it in run("retention", "list", "--addr", pool.addrs[0], "--groups")]
verdict(not is_gone, f"m/1 is {value()!r}, and partition 0's rules are {rules}")
