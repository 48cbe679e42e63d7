"""With a period far below the history, every root should be restorable (backup.md), also if
the copy that makes the backups loses its disk.
"""

import shutil
import time

from rig import TMP, Cluster, Json, call, need, parse, run, verdict, within

PERIOD = 10
places = TMP / "places"
places.mkdir()
place = places / "partition-0"
cluster = Cluster().form()


def commit(key):
    return run("put", "--addr", cluster.addr, "--shard", 1, key, "v")[0]["root_seq"]


commit("first")
run(
    "compact", "--addr", cluster.addr, "--purge"
)  # stands for a store that is older than its history


def newest() -> Json:
    return (
        [{"seq": -1}]
        + [
            b
            for b in parse(call("backup", "list", "--from", place).stdout)
            if b["state"] == "complete"
        ]
    )[-1]


# All get the schedule, and node 0 gets it first, so that it holds the lease.
flags = ("--backup-to", places, "--backup-every", f"{PERIOD}s")
for node in cluster.nodes:
    cluster.stop(node)
    cluster.start(node, flags=flags)
    need(within(30, cluster.healthy), "the cluster did not heal")
    need(within(30, lambda: newest()["seq"] == 1), "there was no first backup")
base = commit("second")
need(within(3 * PERIOD, lambda: newest()["seq"] == base), "there was no second backup")

wanted = commit("third")
commit("fourth")
time.sleep(1)
cluster.kill(0)
for entry in cluster.dirs[0].iterdir():
    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
cluster.start(0, flags=flags)
need(within(30, cluster.healthy), "the node was not rebuilt")
last = commit("fifth")
need(within(5 * PERIOD, lambda: newest()["seq"] == last), "there was no third backup")
peers = [
    len(parse(call("watch", "--dir", cluster.dirs[n], "--from", base, "--no-follow").stdout))
    for n in (1, 2)
]
need(peers == [last - base] * 2, "the other copies lack the history too")
done = call("restore", "--from", place, "--dir", TMP / "restored", "--seq", wanted)
verdict(
    done.returncode == 0,
    f"two copies have all commits after seq {base}, and restore --seq {wanted} says: {done.stderr.strip() or 'restored'}",
)
