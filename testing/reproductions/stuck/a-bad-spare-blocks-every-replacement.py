"""A dead node's only spare has a disk that cannot hold the partition. A node of another partition
then dies, and its own sound spare must replace it. With `control` the first spare is sound too.
"""

import sys

from rig import TMP, Cluster, fill, free_addrs, mount, need, run, spawn, verdict, within

cluster = Cluster("--memory", "32MiB", partitions=3).form()
at = ("--addr", ",".join(cluster.addrs))
*catalogue, bad, sound = addrs = free_addrs(5)
disk = mount("disk", "-t", "tmpfs", "-o", f"size={400 if 'control' in sys.argv else 40}m", "tmpfs")
for n, addr in enumerate(addrs):
    folder = (disk if addr == bad else TMP) / f"more{n}"
    spawn("serve", "--cluster", TMP.name, "--dir", folder, "--listen", addr, "--memory", "32MiB")
run("cluster", "add-catalogue", *(f"z{n}={it}" for n, it in enumerate(catalogue)), *at)
run("cluster", "auto", "--replace-after", "1s", *at)
run("cluster", "spare", "add", f"z0={bad}", f"z1={sound}", *at)
fill(cluster.addr, list(range(4000)), 8)


def spares():
    return {it["addr"]: it["state"] for it in run("cluster", "spare", "list", *at)}


cluster.kill(0)
need(within(30, lambda: spares().get(bad) != "ready", 0.3), "the first spare was not used")
cluster.kill(4)
verdict(within(40, lambda: sound not in spares(), 0.5), f"the spares are {spares()}")
