"""Nodes of this release and the last work side by side (operations.md).

The group's partition and the catalogue are upgraded from SHARDROOT_PREVIOUS, and another partition
is not yet. No letter was ever sent. With `control` all are upgraded.
"""

import os
import sys

from pools import Pool

import rig
from rig import call, need, run, verdict

need(os.environ.get("SHARDROOT_PREVIOUS"), "SHARDROOT_PREVIOUS is not set")
new, rig.BIN = rig.BIN, os.environ["SHARDROOT_PREVIOUS"]
pool = Pool().form()
group = pool.group_in(0)
rig.BIN = new
for crew in [[2, 3, 4], [0]] + [[1]] * ("control" in sys.argv):
    pool.kill(*crew)
    pool.start(*crew)
run("put", *pool.at, "--group", group, "k", "v")
where = *pool.at, "--group", group, "--timeout", "5s"
erased, purged = call("erase", *where), call("compact", *where, "--purge")
verdict(
    erased.returncode == purged.returncode == 0,
    f"erase gave {erased.returncode}, and the purge {purged.returncode}: {erased.stderr}",
)
