"""The nodes of a partition's first recreation must stop once they hear of its second.

Partition 2 is down while partition 1 is recreated. Then partitions 0 and 1 go down, 2 comes back,
and 1 is recreated again from its newest backup. Last, all machines are switched on. `control`
leaves partition 2 up throughout.
"""

import sys
import time

from rig import TMP, call, free_addrs, kill, lines, need, put, run, spawn, verdict, within

control = "control" in sys.argv
members = ["p0", "p1", "p2"]
addrs, nodes = dict(zip([*members, "first", "second"], free_addrs(5), strict=False)), {}


def start(name):
    nodes[name] = spawn("serve", "--cluster", "c", "--dir", TMP / name, "--listen", addrs[name])


def start_and_wait(name):
    start(name)
    status = ("status", "--addr", addrs[name], "--partition", members.index(name))
    need(within(30, lambda: call(*status).returncode == 0), f"{name} did not start")


def save(name, key):
    text = lines([{"ops": [put(0, key, "v")]}])
    return call("apply", "--addr", addrs[name], "--partition", 1, stdin=text).returncode == 0


def recreate(name, through):
    run("restore", "--from", TMP / "backups", "--dir", TMP / name)
    start(name)
    run("cluster", "add-partition", "--recreate", 1, f"z={addrs[name]}", "--addr", addrs[through])
    need(save(name, name), "the recreated partition saved nothing")


for name in members:
    start(name)
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {[addrs[it] for it in members]}\n'
    + "".join(f'[[partition]]\nnodes = ["{addrs[it]}"]\n' for it in members)
)
run("cluster", "init", TMP / "t.toml")
need(save("p1", "p1"), "nothing was saved")
run("backup", "--dir", TMP / "p1", "--to", TMP / "backups")

if not control:
    kill(nodes["p2"])
kill(nodes["p1"])
recreate("first", "p0")
run("backup", "--dir", TMP / "first", "--to", TMP / "backups")
time.sleep(1.5)  # 5e87bd0 counts generations in seconds

kill(nodes["p0"])
kill(nodes["first"])
if not control:
    start_and_wait("p2")
recreate("second", "p2")

start_and_wait("p0")
start("first")
if within(30, lambda: nodes["first"].poll() is not None):  # three rounds of gossip
    verdict(nodes["second"].poll() is None, "the first recreation's node exited")
need(save("first", "x") and save("second", "y"), "a node runs, but saves nothing")


def dump(name):
    return run("dump", "--addr", addrs[name], "--partition", 1)[1:]


one, other = ([it["key"] for it in dump(name)] for name in ("first", "second"))
verdict(one == other, f"two partitions 1 save commits: one has {one}, the other {other}")
