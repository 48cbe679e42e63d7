"""`cluster restore` should give the newest backup or refuse, also on machines that still run an
earlier, finished drill.

The original makes 50 more commits after the drill, backs them up, and is lost. The control empties
the standby machines first.
"""

import json
import shutil
import sys

from rig import (
    TMP,
    Cluster,
    call,
    free_addrs,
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

every = TMP / "backups"
every.mkdir()
cluster = Cluster("--backup-to", every, "--backup-every", "1s").form()
addrs = free_addrs(3)
(TMP / "standby.toml").write_text(
    'cluster = "standby"\nreplicas = 3\n[zones]\n'
    + "".join(f'z{z} = ["{addrs[z]}"]\n' for z in range(3))
    + f"[[partition]]\nnodes = {json.dumps(addrs)}\n"
)


def start():
    return [
        spawn("serve", "--cluster", "standby", "--dir", TMP / f"s{n}", "--listen", addrs[n])
        for n in range(3)
    ]


def restore(*more):
    return call("cluster", "restore", "--from", every, TMP / "standby.toml", *more)


def seqs(done):
    return [it.get("seq") for it in parse(done.stdout)]


run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
need(within(30, lambda: seqs(restore("--dry-run")) == [1], 0.3), "no backup")
standby = start()
need(seqs(restore()) == [1], "the drill failed")
run("get", "--addr", addrs[0], "--shard", 0, "first")

run(
    "apply", "--addr", cluster.addr, stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(50))
)
need(within(30, lambda: seqs(restore("--dry-run")) == [51], 0.3), "no second backup")
for node in cluster.nodes:
    cluster.kill(node)
if "control" in sys.argv:
    for n in range(3):
        stop(standby[n])
        shutil.rmtree(TMP / f"s{n}")
    start()
planned, done = restore("--dry-run"), restore()
keys = len(run("dump", "--addr", addrs[0])) - 1
verdict(
    done.returncode != 0 or keys == 51,
    f"--dry-run says seq {seqs(planned)}; the restore exits {done.returncode} with seq {seqs(done)}, and the cluster has {keys} of 51 keys. It said: {done.stderr!r}",
)
