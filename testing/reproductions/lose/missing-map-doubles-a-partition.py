"""A node whose `map` file is missing, beside a whole `map.spare`, must give out no live number.

`control` leaves the file.
"""

import sys
import time

from rig import TMP, call, free_addrs, need, parse, run, spawn, stop, verdict, within

addrs = free_addrs(3)


def start(n):
    return spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n])


def keys(n):
    return [it["key"] for it in run("dump", "--addr", addrs[n], "--partition", 1)[1:]]


nodes = [start(n) for n in range(3)]
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {addrs[:2]}\n'
    + "".join(f'[[partition]]\nnodes = ["{it}"]\n' for it in addrs[:2])
)
run("cluster", "init", TMP / "t.toml")
run("put", "--addr", addrs[1], "--partition", 1, "--shard", 0, "old", "v")
time.sleep(1.5)  # past the first gossip; the next is 5 to 15 s later
stop(nodes[0])
if "control" not in sys.argv:
    (TMP / "n0" / "map").unlink()
start(0)
need(within(20, lambda: call("status", "--addr", addrs[0]).returncode == 0), "it did not start")
added = call("cluster", "add-partition", f"z={addrs[2]}", "--addr", addrs[0])
if added.returncode:
    verdict(True, f"refused: {added.stderr}")
if (number := parse(added.stdout)[0]["partition"]) != 1:
    verdict(True, f"the new partition is {number}")
run("put", "--addr", addrs[2], "--partition", 1, "--shard", 0, "new", "v")
verdict(False, f"two partitions 1 serve: one has {keys(1)}, the other {keys(2)}")
