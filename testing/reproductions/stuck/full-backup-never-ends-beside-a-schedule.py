"""`backup --full`, the cure for a damaged pack (backup.md), should be able to finish on a
partition that has a schedule and takes commits.

The --rate makes it take longer than a period, as a large store does by its size. It is run again as
its error says. With `control` the period is an hour.
"""

import sys
import time

from rig import TMP, call, fill, need, run, serve, spawn, stop, verdict, within

TRIES = 5
store, places = TMP / "store", TMP / "places"
places.mkdir()
place = places / "partition-0"
node, addr = serve(store, "--shards", 8)
fill(addr, list(range(2000)), 8)
run("compact", "--addr", addr)
stop(node)
_, addr = serve(
    store, "--backup-to", places, "--backup-every", "1h" if "control" in sys.argv else "3s"
)
spawn("bench", "--addr", addr, "--rate", 20, "--duration", "120s")
need(within(30, (place / "backups" / "0000000001.backup").exists), "there was no backup")

took = []
for _ in range(TRIES):
    began = time.monotonic()
    full = call(
        "backup", "--dir", store, "--to", place, "--full", "--skip-history", "--rate", "3MiB"
    )
    took.append(round(time.monotonic() - began))
    if full.returncode == 0:
        verdict(True, f"it finished at try {len(took)}")
    need("finished first" in full.stderr, full.stderr)
verdict(
    False,
    f"{TRIES} tries of {took} s each copied the store anew, and failed: {full.stderr.replace(str(TMP), '')}",
)
