"""The command and the Python client must work with a partition of one node that still runs 0.2.0
(5e87bd0).

Name that release's binary in SHARDROOT_RELEASED. With `control` the partition has three nodes.
"""

import json
import os
import sys

import rig
import shardroot
from rig import BIN, TMP, call, free_addrs, need, run, spawn, verdict

need(
    os.path.exists(os.environ.get("SHARDROOT_RELEASED", "")),
    "name the binary of 5e87bd0 in SHARDROOT_RELEASED",
)
addrs = free_addrs(3 if "control" in sys.argv else 1)
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = {len(addrs)}\nshards = 8\n[zones]\n'
    + "".join(f'z{n} = ["{addr}"]\n' for n, addr in enumerate(addrs))
    + f"[[partition]]\nnodes = {json.dumps(addrs)}\n"
)
rig.BIN = os.environ["SHARDROOT_RELEASED"]
for n, addr in enumerate(addrs):
    spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr)
run("cluster", "init", TMP / "t.toml")
run("put", "--addr", addrs[0], "--shard", 0, "k", "v")  # the release's own command works
rig.BIN = BIN
try:
    python = shardroot.Client(addrs[0], timeout=5).get(0, "k").value.decode()
except shardroot.Error as error:
    python = type(error).__name__
    print(error)
done = call("get", "--addr", addrs[0], "--shard", 0, "k")
verdict(
    python == "v" and done.returncode == 0,
    f"Python's get: {python}; the command's: exit {done.returncode} {done.stderr}",
)
