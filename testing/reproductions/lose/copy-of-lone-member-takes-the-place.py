"""A place should refuse a `cp -a` of its store (backup.md), also if the store is a one-node
partition of a cluster.

The copy gets one commit of its own, and is backed up to the same place. With `control` the node is
in no cluster.
"""

import sys

from rig import TMP, call, free_addrs, run, serve, spawn, stop, system, verdict

real, copy, place, addr = TMP / "real", TMP / "copy", TMP / "place", free_addrs(1)[0]
is_member = "control" not in sys.argv


def start():
    return (
        spawn("serve", "--cluster", "c", "--dir", real, "--listen", addr)
        if is_member
        else serve(real, "--shards", 8, listen=addr)[0]
    )


def save(value):
    return run("put", "--addr", addr, "--timeout", "20s", "--shard", 1, "k", value)


node = start()
if is_member:
    (TMP / "topology.toml").write_text(
        f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n'
    )
    run("cluster", "init", TMP / "topology.toml")
save("first")
run("backup", "--dir", real, "--to", place)
stop(node)
system("cp", "-aT", "--sparse=always", real, copy)
start()
save("real")

call("put", "--dir", copy, "--shard", 1, "k", "only a test")
of_copy = call("backup", "--dir", copy, "--to", place)
of_real = call("backup", "--dir", real, "--to", place)
run("restore", "--from", place, "--dir", TMP / "restored")
value = run("get", "--dir", TMP / "restored", "--shard", 1, "k")[0]["value"]
verdict(
    of_real.returncode == 0 and value == "real",
    f"the copy's backup exits {of_copy.returncode}, the original's then exits {of_real.returncode}, and a restore gives {value!r}",
)
