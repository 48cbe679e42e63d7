"""After an interruption of `restore` or of a drill's `cluster restore`, the same command should
finish the job (restore.md). Needs strace.
"""

import shutil
import time

from rig import TMP, Cluster, call, fill, free_addrs, kill, need, parse, run, spawn, verdict, within

need(shutil.which("strace"), "this needs strace")
places = TMP / "places"
places.mkdir()
place = places / "partition-0"
cluster = Cluster("--backup-to", places, "--backup-every", "2s").form()


def newest():
    return max(
        (b.get("seq", -1) for b in parse(call("backup", "list", "--from", place).stdout)),
        default=-1,
    )


fill(cluster.addr, list(range(1000)), 8)
need(within(30, lambda: newest() == 1000), "there was no backup")

# Killed as soon as the last part has moved up.
restore = ("restore", "--from", place, "--dir", TMP / "restored")
killed = call(
    *restore,
    wrap=(
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "-P",
        TMP / "restored" / "restoring" / "manifests",
        "-e",
        "inject=/^rename:signal=TERM",
    ),
)
need(
    killed.returncode != 0 and (TMP / "restored" / "manifests").exists(),
    "the restore was not killed at its end",
)
alone = call(*restore)

# A drill, beside the original, which goes on making backups.
addr = free_addrs(1)[0]
spawn("serve", "--cluster", "drill", "--dir", TMP / "drill", "--listen", addr)
(TMP / "drill.toml").write_text(
    f'cluster = "drill"\nreplicas = 1\n[zones]\nz = ["{addr}"]\n[[partition]]\nnodes = ["{addr}"]\n'
)
drill = ("cluster", "restore", "--from", places, TMP / "drill.toml", "--rate", "4MiB")
first = spawn(*drill)
need(within(20, (TMP / "drill" / "restoring").exists), "the drill did not begin")
kill(first)
run("put", "--addr", cluster.addr, "--shard", 1, "later", "v")
need(
    within(30, lambda: newest() == 1001 and (TMP / "drill" / "manifests").exists()),
    "there was no later backup",
)
time.sleep(1)
together = call(*drill)


def said(done):
    return done.stderr.replace(str(TMP), "").strip() or "done"


verdict(
    alone.returncode == 0 and together.returncode == 0,
    f"restore: {said(alone)}; drill: {said(together)}",
)
