"""A partition that is being restored must never serve empty (P62: "empty disks never start
afresh").

The node that has restored the backup seats one peer, while the other is restarting. Then it loses
its disk, and the command is run again. With `control` it keeps its disk.
"""

import shutil
import sys

from rig import TMP, Cluster, call, fill, kill, need, parse, spawn, verdict, within

to = TMP / "backups"
to.mkdir()
cluster = Cluster("--backup-to", to, "--backup-every", "1s").form()
fill(cluster.addr, list(range(500)), 8)
restore = (
    "cluster",
    "restore",
    TMP / "topology.toml",
    "--from",
    to,
    "--take-over",
    "--timeout",
    "5s",
)


def newest():
    return [it["seq"] for it in parse(call(*restore, "--dry-run").stdout)]


def is_seated(node):
    return (cluster.dirs[node] / "member").exists()


need(within(30, lambda: newest() == [500], 0.3), "no backup was made")
for _ in range(5):
    for n in cluster.nodes:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n], ignore_errors=True)
    cluster.start(*cluster.nodes)
    first = spawn(*restore)
    need(within(30, lambda: is_seated(0), 0.0002), "the restore did not end")
    cluster.kill(2)
    need(within(10, lambda: is_seated(1), 0.0002), "no peer was seated")
    cluster.kill(0)
    kill(first)
    if not is_seated(2):
        break
need(not is_seated(2), "the third node was seated too soon")
if "control" not in sys.argv:
    shutil.rmtree(cluster.dirs[0])
cluster.start(0, 2)

again = spawn(*restore)
dumps = []


def serves():
    dumps.append(call("dump", "--addr", cluster.addr, wrap=["timeout", 3]))
    return dumps[-1].returncode == 0


if not within(15, serves, 0.3):
    verdict(True, "it does not serve")
keys = len(parse(dumps[-1].stdout)) - 1
saved = call("put", "--addr", cluster.addr, "--shard", 0, "new", "v", wrap=["timeout", 8])
within(6, lambda: newest() not in ([500], []), 0.3)
verdict(
    keys == 500,
    f"it serves {keys} of 500 keys; a put exits {saved.returncode} {saved.stdout[:9]}; the newest backup is now at seq {newest()}; the command's exit is {again.poll()}; healthy: {cluster.healthy()}",
)
