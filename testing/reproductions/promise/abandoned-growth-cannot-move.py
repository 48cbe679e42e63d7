"""A lone node is moved by stopping it, copying its directory and recreating its partition
(failures.md).

Its growth to three nodes has been abandoned before, and it has crashed since its last commit. With
`control` it never began to grow, with `clean` it has not crashed, and with `empty` it has had an
empty commit since.
"""

import shutil
import sys

from rig import TMP, call, free_addrs, kill, need, run, settle_doubts, spawn, stop, verdict, within

old, other, one, two, new = addrs = free_addrs(5)
dirs = {addr: TMP / f"n{n}" for n, addr in enumerate(addrs)}


def start(addr):
    return spawn("serve", "--cluster", TMP.name, "--dir", dirs[addr], "--listen", addr)


nodes = {addr: start(addr) for addr in (old, other, one, two)}
(TMP / "topology.toml").write_text(
    f'cluster = "{TMP.name}"\nreplicas = 1\nshards = 8\n[zones]\nz0 = ["{old}", "{other}"]\n'
    f'[[partition]]\nnodes = ["{old}"]\n[[partition]]\nnodes = ["{other}"]\n'
)
run("cluster", "init", TMP / "topology.toml")
settle_doubts(old)
run("put", "--addr", old, "--shard", 1, "k", "v")
if "control" not in sys.argv:
    growth = spawn("cluster", "add-replicas", "--addr", old, f"z1={one}", f"z2={two}")
    need(
        within(20, lambda: any((dirs[it] / "member").exists() for it in (one, two)), 0.0005),
        "it did not grow",
    )
    kill(nodes[one]), kill(nodes[two]), kill(growth)
    run("cluster", "add-replicas", "--addr", old, "--abandon")
run("put", "--addr", old, "--shard", 1, "later", "v")
if "clean" not in sys.argv:
    kill(nodes[old])
    nodes[old] = start(old)
    run("get", "--addr", old, "--shard", 1, "k")
if "empty" in sys.argv:
    run("apply", "--addr", old, stdin='{"ops":[]}')
stop(nodes[old])
shutil.copytree(dirs[old], dirs[new])
(dirs[new] / "member").unlink()
start(new)
moved = call("cluster", "add-partition", "--recreate", 0, f"z0={new}", "--addr", other)
verdict(moved.returncode == 0, f"the move exits {moved.returncode} {moved.stderr}")
