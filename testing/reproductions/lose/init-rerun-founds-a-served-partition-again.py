"""`cluster init` "never creates a partition twice" (operations.md), and "empty disks never
start afresh" (P62).

`init` of twelve lone nodes fails, since one goes down, and so spreads no map. The last node serves,
saves a commit, and restarts without its volume. Then `init` is run again. With `control` the first
run ends. Gossip ends the fault after a while, so the script tries three times.
"""

import json
import shutil
import sys
from pathlib import Path
from subprocess import Popen

from rig import TMP, call, free_addrs, kill, need, run, spawn, verdict, within

COUNT = 12
for attempt in range(3):
    addrs, topology = free_addrs(COUNT), TMP / "topology.toml"
    dirs = [TMP / f"{attempt}-{n}" for n in range(COUNT)]
    topology.write_text(
        f'cluster = "{TMP.name}"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
        + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in addrs)
    )

    def start(n: int, dirs: list[Path] = dirs, addrs: list[str] = addrs) -> Popen[bytes]:
        return spawn("serve", "--cluster", TMP.name, "--dir", dirs[n], "--listen", addrs[n])

    nodes = [start(n) for n in range(COUNT)]
    own = ("--addr", addrs[-1], "--partition", COUNT - 1, "--shard", 0)
    first = spawn("cluster", "init", topology, "--timeout", "2s")
    if "control" in sys.argv:
        first.wait(60)
    else:
        # Another machine goes down as partition 0 is created, so the command fails by itself.
        need(within(30, (dirs[0] / "member").exists, 0.0005), "init did not begin")
        kill(nodes[1])
        first.wait(60)
        nodes[1] = start(1)
    saved = run("put", *own, "saved", "v")[0]
    kill(nodes[-1])
    dirs[-1].rename(TMP / f"unmounted{attempt}")
    nodes[-1] = start(COUNT - 1)
    again = call("cluster", "init", topology, "--timeout", "5s")
    if again.returncode == 0:
        found, next_put = run("get", *own, "saved")[0], run("put", *own, "other", "v")[0]
        verdict(
            False,
            f"init exits 0; the key saved at seq {saved['seq']} reads {found['value']}, and the next put gets seq {next_put['seq']}",
        )
    need("created before" in again.stderr, again.stderr)
    for node, folder in zip(nodes, dirs, strict=True):
        kill(node)
        shutil.rmtree(folder, ignore_errors=True)
verdict(True, again.stderr)
