"""After an expiry that no commit follows, once history has passed the last returned root, a
scheduled backup, the rebuild of an emptied node and `verify` must all work, and show no later root.
"""

import shutil

from rig import TMP, Cluster, call, need, run, verdict, within

place = TMP / "backups"
place.mkdir()
cluster = Cluster("--history", "2s", "--backup-to", place, "--backup-every", "1s").form()
addr = ("--addr", cluster.addr)
run("retention", "set", *addr, "--keys", "m/", "--after", "2s")
run("put", *addr, "--shard", 2, "lasting", "kept")
returned = run("put", *addr, "--shard", 1, "m/1", "SECRET")[0]["seq"]


def is_refused(node: int) -> bool:
    return "no longer kept" in call("get", "--dir", cluster.dirs[node], "--shard", 1, "m/1").stderr


need(within(60, lambda: all(map(is_refused, range(3))), 1), "the last returned root is still kept")
emptied = (cluster.leader() + 1) % 3
cluster.kill(emptied)
shutil.rmtree(cluster.dirs[emptied])
cluster.start(emptied)
is_rebuilt = within(60, cluster.healthy, 1)

# Only a backup that is made from now on counts.
cluster.stop(0, 1, 2)
place = TMP / "later"
place.mkdir()
cluster.flags = ("--history", "2s", "--backup-to", place, "--backup-every", "1s")
cluster.start(0, 1, 2)


def restores() -> bool:
    places = [it.parent for it in place.rglob("backups")]
    return any(call("restore", "--from", it, "--dir", TMP / "new").returncode == 0 for it in places)


dump = call("dump", "--dir", TMP / "new").stdout if within(60, restores, 1) else ""
is_restored = "kept" in dump and "SECRET" not in dump
shown = {run(it, "--dir", d)[-1]["seq"] for d in cluster.dirs for it in ("observe", "verify")}
verdict(
    is_rebuilt and is_restored and shown == {returned},
    f"rebuilt {is_rebuilt}, restored {is_restored}; seq {returned} was returned, and {shown} shown",
)
