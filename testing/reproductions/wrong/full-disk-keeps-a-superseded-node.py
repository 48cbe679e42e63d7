"""An old node should stop once it hears that its partition was created again, also if its disk is
full.

Another program fills a lone node's disk, so the node is stopped, and moved as the manual says. That
program also takes the room of the node's reserve. Later the old machine boots, and its node
starts. All other nodes run, and it asks them. With `control` the reserve's space is left free.
Needs root.
"""

import sys

from isolation import isolate

isolate()
import shutil
from contextlib import suppress

from rig import TMP, Cluster, call, lines, mount, parse, run, verdict, within

OLD, NEW = 3, 4
disk = mount("disk", "-t", "tmpfs", "-o", "size=256m", "tmpfs")
cluster = Cluster(
    spares=2, dirs=[disk / "store" if n == OLD else TMP / f"n{n}" for n in range(5)]
).form()
old, new = cluster.addrs[OLD], cluster.addrs[NEW]


def value(addr):
    return [
        it.get("value")
        for it in parse(
            call(
                "get", "--addr", addr, "--partition", 1, "--timeout", "3s", "--shard", 1, "k"
            ).stdout
        )
    ]


run("cluster", "add-partition", f"z0={old}", "--shards", 8, "--addr", cluster.addr)
run("put", "--addr", cluster.addr, "--partition", 1, "--shard", 1, "k", "old")


def fill_up() -> None:
    with suppress(OSError), (disk / "filler").open("ab", 0) as filler:
        for _ in range(70_000):
            filler.write(bytes(4096))


fill_up()
call("put", "--addr", old, "--partition", 1, "--timeout", "3s", "--shard", 1, "refused", "v")
cluster.stop(OLD)
(cluster.dirs[OLD] / "reserve").unlink(missing_ok=True)
shutil.copytree(
    cluster.dirs[OLD],
    cluster.dirs[NEW],
    ignore=shutil.ignore_patterns("member"),
    dirs_exist_ok=True,
)
run("cluster", "add-partition", "--recreate", 1, f"z0={new}", "--addr", cluster.addr)
run("put", "--addr", cluster.addr, "--partition", 1, "--shard", 1, "k", "new")

if "control" not in sys.argv:
    fill_up()
cluster.start(OLD)
stops = within(30, lambda: cluster.children[OLD].poll() is not None)
read = [] if stops else value(old)
erase = lines([{"ops": [{"op": "delete", "shard": 1, "key": "k"}]}])
deleted = (
    []
    if stops
    else parse(
        call("apply", "--addr", old, "--partition", 1, "--timeout", "3s", stdin=erase).stdout
    )
)
verdict(
    read != ["old"],
    f"the old node stops within 30 s: {stops}; a new client there reads {read}, and its delete gives "
    f"{[it.get('error') or it['seq'] for it in deleted]}; the partition has {value(new)}",
)
