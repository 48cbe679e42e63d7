"""`prune --keep-within` should remove none early under a wrong clock: also after a restore to an
old root.

A store is restored to a root that is older than the window, and takes its place over. The earlier
line's last backup is 3 s old when a prune runs with a clock that is an hour ahead. It needs a C
compiler. With `control` the clock is right.
"""

import sys
import time

from rig import TMP, need, run, verdict

from harness.clock import Clock

KEEP = 15
clock = Clock(TMP, 0 if sys.argv[1:] == ["control"] else 3600)
store, place = TMP / "store", TMP / "place"
run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "old")
run("backup", "--dir", store, "--to", place)
time.sleep(KEEP + 3)
run("put", "--dir", store, "--shard", 1, "k", "recent")
run("backup", "--dir", store, "--to", place)
made = time.monotonic()
run("restore", "--from", place, "--dir", TMP / "restored", "--seq", 1)
run("backup", "--dir", TMP / "restored", "--to", place, "--take-over")
run("put", "--dir", TMP / "restored", "--shard", 1, "k", "later")
run("backup", "--dir", TMP / "restored", "--to", place)
[pruned] = run(
    "backup",
    "prune",
    "--from",
    place,
    "--keep-within",
    f"{KEEP}s",
    wrap=clock.wrap,
)
age = time.monotonic() - made
need(age < KEEP - 2, "the machine is too slow")
verdict(
    2 in pruned["kept"],
    f"backup 2 is {age:.1f} s old; --keep-within {KEEP}s kept {pruned['kept']} and removed {pruned['removed']}",
)
