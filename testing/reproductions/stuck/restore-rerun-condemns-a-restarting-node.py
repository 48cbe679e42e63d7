"""After an interruption of `cluster restore`, "run the same command" (restore.md, P85).

The last of two lone partitions has just been created, when its node restarts and the command dies.
The rerun comes at once. With `control` it comes once the node serves again. It tries ten times.
"""

import json
import random
import shutil
import sys
import time
from subprocess import Popen

from rig import (
    TMP,
    call,
    free_addrs,
    kill,
    lines,
    need,
    parse,
    put,
    run,
    spawn,
    stop,
    verdict,
    within,
)

to, topology, addrs = TMP / "to", TMP / "topology.toml", free_addrs(2)
to.mkdir()
topology.write_text(
    f'cluster = "{TMP.name}"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
    + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in addrs)
)


def start(n: int) -> Popen[bytes]:
    flags = ("--listen", addrs[n], "--backup-to", to, "--backup-every", "1s")
    return spawn("serve", "--cluster", TMP.name, "--dir", TMP / f"n{n}", *flags)


nodes = [start(0), start(1)]
run("cluster", "init", topology)
for p in (0, 1):
    run(
        "apply",
        "--addr",
        addrs[0],
        "--partition",
        p,
        stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(20)),
    )
restore = ("cluster", "restore", topology, "--from", to, "--take-over", "--timeout", "5s")
need(
    within(
        30, lambda: [it["seq"] for it in parse(call(*restore, "--dry-run").stdout)] == [20, 20], 0.3
    ),
    "no backup",
)
for node in nodes:
    stop(node)
shutil.copytree(to, TMP / "saved")
for attempt in range(10):
    for n in (0, 1):
        kill(nodes[n])
        shutil.rmtree(TMP / f"n{n}")
    shutil.rmtree(to)
    shutil.copytree(TMP / "saved", to)
    nodes = [start(0), start(1)]
    first = spawn(*restore)
    need(within(20, (TMP / "n1/member").exists, 0.001), "the restore did not get that far")
    time.sleep(random.choice([0.03, 0.1, 0.3]))
    kill(nodes[1]), kill(first)
    nodes[1] = start(1)
    if "control" in sys.argv:
        time.sleep(1.5)
    if (again := call(*restore)).returncode != 0:
        time.sleep(1.5)
        verdict(
            False,
            f"a later rerun exits {call(*restore).returncode}, but the first says: {again.stderr}",
        )
verdict(True, "ten reruns finished")
