"""A node should stay within --memory plus 128 MiB (limits.md), also while `cluster restore
--at` has it replay history.

With `control` the newest backup is restored, which needs no replay.
"""

import subprocess
import sys
import time

from rig import TMP, free_addrs, lines, need, peak_mib, put, run, spawn, stop, verdict, within

BUDGET = 64
places = TMP / "places"
places.mkdir()
old_addr, new_addr = free_addrs(2)


def blank_node(name: str, addr: str, *flags: object) -> subprocess.Popen[bytes]:
    (TMP / f"{name}.toml").write_text(
        f'cluster = "{name}"\nreplicas = 1\nshards = 64\n[zones]\nz = ["{addr}"]\n'
    )
    return spawn(
        "serve",
        "--cluster",
        name,
        "--dir",
        TMP / name,
        "--listen",
        addr,
        "--memory",
        f"{BUDGET}MiB",
        *flags,
    )


old = blank_node("old", old_addr, "--history", "2GiB")
run("cluster", "init", TMP / "old.toml")
for part in range(10):
    run(
        "apply",
        "--addr",
        old_addr,
        stdin=lines({"ops": [put(n % 64, f"k{part}-{n}", f"{n:08}" * 500)]} for n in range(10_000)),
    )
time.sleep(2)
at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
time.sleep(2)
run("put", "--addr", old_addr, "--shard", 1, "later", "v")
under_load = peak_mib(old)
stop(old)
old = blank_node("old", old_addr, "--history", "2GiB", "--backup-to", places)
need(
    within(60, (places / "partition-0" / "backups" / "0000000001.backup").exists),
    "there was no backup",
)
stop(old)

new = blank_node("new", new_addr)
run(
    "cluster",
    "restore",
    "--from",
    places,
    TMP / "new.toml",
    *() if "control" in sys.argv else ("--at", at),
)
peak = peak_mib(new)
verdict(
    peak <= BUDGET + 128,
    f"with --memory {BUDGET}MiB the restore peaks at {peak} MiB; the node that took these commits peaked at {under_load}",
)
