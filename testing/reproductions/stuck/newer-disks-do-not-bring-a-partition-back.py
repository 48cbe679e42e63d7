"""Bug 1283: a partition that stopped on old disks serves again on its newer ones.

Three nodes start on snapshots, and stop. Each is then restarted on its newer disk, one at a time.
None may be told to empty the only disks that have the commits, and the partition must then serve.
With `control` all three are restarted together. With `late` the old disks first elect a leader,
while the catalogue is paused.
"""

import shutil
import signal
import sys
import time

from pools import Pool

from rig import TMP, call, need, parse, run, verdict, within

pool = Pool(partitions=1, replicas=3)
nodes = pool.nodes(0)
run("cluster", "init", pool.topology)


def value():
    found = parse(call("get", *pool.at, "--shard", 1, "k", "--timeout", "3s").stdout)
    return found[0].get("value") if found else None


def swap(*which):
    pool.kill(*which)
    for n in which:
        pool.dirs[n].rename(TMP / "aside")
        (TMP / f"other{n}").rename(pool.dirs[n])
        (TMP / "aside").rename(TMP / f"other{n}")
    pool.start(*which)
    time.sleep(6)
    said = [
        it["message"] for it in parse(call("cluster", "status", *pool.at).stdout)[0]["problems"]
    ]
    print(which, *said, sep="\n  ")
    return " ".join(said)


run("put", *pool.at, "--shard", 1, "k", "old")
time.sleep(1)
pool.kill(*nodes)
for n in nodes:
    shutil.copytree(pool.dirs[n], TMP / f"other{n}")
pool.start(*nodes)
run("put", *pool.at, "--shard", 1, "k", "new")
time.sleep(3)
catalogue = [pool.children[n] for n in (3, 4, 5) if "late" in sys.argv]
for child in catalogue:
    child.send_signal(signal.SIGSTOP)
swap(*nodes)
for child in catalogue:
    child.send_signal(signal.SIGCONT)
names_it = within(15, lambda: "the cluster has noted" in call("cluster", "status", *pool.at).stdout)
need(value() is None, "it serves from the old disks")
said = swap(*nodes) if "control" in sys.argv else " ".join(map(swap, nodes))
is_back = within(30, lambda: value() == "new")
is_told = "empty its directory" in said
figure = f"serves again: {is_back}, told to empty a newer disk: {is_told}"
verdict(is_back and names_it and not is_told, f"{figure}, status named the old disks: {names_it}")
