"""`status` should print only a `seq` and a root that the partition has had, or fail, when no node
has its store open.

A lone node of a cluster saves a commit, and comes back on an empty disk.
"""

import shutil

from rig import TMP, call, free_addrs, kill, need, parse, run, spawn, verdict, within

addr = free_addrs(1)[0]


def start():
    return spawn("serve", "--cluster", "c", "--dir", TMP / "store", "--listen", addr)


node = start()
(TMP / "topology.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n'
)
run("cluster", "init", TMP / "topology.toml")
saved = run("put", "--addr", addr, "--shard", 1, "k", "v")[0]
kill(node)
shutil.rmtree(TMP / "store")
start()
need(
    within(30, lambda: "is blank" in str(call("status", "--addr", addr))),
    "the node did not come back",
)
done = call("status", "--addr", addr)
shown = [(it.get("seq"), it.get("root"), it.get("shards")) for it in parse(done.stdout)]
verdict(
    done.returncode != 0 or shown[0][1] in (None, saved["root"]),
    f"after seq {saved['seq']} was saved, status exits {done.returncode} with seq, root and shards {shown}",
)
