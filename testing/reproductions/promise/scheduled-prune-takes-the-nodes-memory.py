"""A node with a schedule should stay within --memory plus 128 MiB, plus the 100 MiB that limits.md
allows a backup: also while it prunes.

The memory goes by (backups kept) x (packs that each needs). A large store has many packs. This gets
many from a tiny store, by making 4,000 backups that each add one. That takes some minutes. With
`control` the node keeps only a second of backups.
"""

import os
import sys

if os.path.isdir("/dev/shm"):
    os.environ["TMPDIR"] = "/dev/shm"  # only for speed
import os
import subprocess
import time

from rig import TMP, lines, need, next_line, peak_mib, put, run, serve, spawn, stop, verdict, within

BACKUPS, LIMIT = 4000, 32 + 128 + 100
store, top = TMP / "store", TMP / "backups"
node, addr = serve(store)
writer = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
for n in range(BACKUPS):
    writer.stdin.write(lines([{"ops": [put(n % 16, f"k{n}", "v")]}]).encode())
    writer.stdin.flush()
    need("seq" in next_line(writer), "a put failed")
    need(
        within(
            10,
            lambda: (
                run(
                    "backup",
                    "--dir",
                    store,
                    "--to",
                    top / "partition-0",
                    "--skip-history",
                    "--jobs",
                    1,
                )[0]["seq"]
                > n
            ),
            0.001,
        ),
        "no backup",
    )
time.sleep(4)
run("put", "--addr", addr, "--shard", 0, "last", "v")
stop(node)
sizes = [file.stat().st_size for file in (top / "partition-0/backups").iterdir()]
keep = ("--backup-every", "1s", "--backup-keep", "1s") if sys.argv[1:] == ["control"] else ()
node, addr = serve(store, "--memory", "32MiB", "--backup-to", top, *keep)
need(
    within(60, lambda: len(list((top / "partition-0").glob("leases/*.lease"))) > 1),
    "the schedule made no backup",
)
peak = peak_mib(node)
verdict(
    peak <= LIMIT,
    f"with --memory 32MiB the node took {peak} MiB, against {LIMIT}; {len(sizes)} backups whose records have {sum(sizes) >> 20} MiB",
)
