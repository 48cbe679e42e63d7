"""Known fault K43. With a catalogue, a partition on old disks stops (guarantees.md).

SHARDROOT_PREVIOUS names the last release. A pool is upgraded, and saves a commit. A partition's three machines go
back to snapshots from before their upgrade, and so to that release. The upgraded catalogue is up, and has a later
note. Half a minute later they must not serve the old value. With `control` they run this release.
"""

import shutil
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, need, parse, stop, verdict, within

NEW = rig.use_previous_release()
OLD = rig.BIN
pool = Pool(partitions=1, replicas=3).form()
group, own = (*pool.at, "--group", "acme", "--timeout", "8s"), pool.nodes(0)
rig.BIN = NEW


def put(value: str) -> bool:
    return call("put", *group, "k", value).returncode == 0


def status() -> dict:
    return parse(call("cluster", "status", *pool.at, "--all").stdout)[0]


need(put("old"), "no commit")
for n in 3, 4, 5, *own:
    stop(pool.children[n])
    shutil.copytree(pool.dirs[n], TMP / f"snapshot{n}")
    pool.start(n)
    need(within(60, lambda: status()["healthy"], 0.3), "the upgrade stalls")
need(put("new"), "no commit")
time.sleep(5)  # A note takes about a second.
for n in own:
    stop(pool.children[n])
for n in own:
    shutil.rmtree(pool.dirs[n])
    shutil.copytree(TMP / f"snapshot{n}", pool.dirs[n])
rig.BIN = NEW if "control" in sys.argv else OLD
pool.start(*own)
rig.BIN = NEW
time.sleep(30)
found = (parse(call("get", *group, "k").stdout) or [{}])[0].get("value")
is_saved, passes = put("third"), call("cluster", "status", *pool.at, "--check").returncode == 0
print([it["message"][:150] for it in status()["problems"]])
verdict(
    found != "old", f"it reads {found!r}; takes commits: {is_saved}; `--check` passes: {passes}"
)
