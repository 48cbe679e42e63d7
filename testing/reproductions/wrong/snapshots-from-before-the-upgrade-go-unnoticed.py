"""Bug 1284: a partition's machines go back to snapshots from before the upgrade, and so to the last release.
The catalogue is up and has a later note, so the partition must not serve its old data.

`three`: three copies.
`risen`: the whole upgrade had ended.
`control`: the old disks start under this release.
"""

import shutil
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, lines, need, parse, stop, verdict, within

NEW = rig.use_previous_release()
OLD = rig.BIN
pool = Pool(replicas=3 if "three" in sys.argv else 1).form()
group, own, count = pool.group_in(0), pool.nodes(0), len(pool.addrs)
rig.BIN = NEW


def ask(**request):
    done = call("apply", *pool.at, "--timeout", "8s", stdin=lines([{"group": group, **request}]))
    return (parse(done.stdout) or [{"error": done.stderr}])[0]


def put(value):
    return "seq" in ask(ops=[{"op": "put", "key": "k", "value": value}])


def status():
    return parse(call("cluster", "status", *pool.at, "--all").stdout)[0]


def upgrade(n):
    stop(pool.children[n])
    shutil.copytree(pool.dirs[n], TMP / f"snapshot{n}")
    pool.start(n)
    need(within(60, lambda: status()["healthy"], 0.3), "the upgrade stalls")


need(put("old"), "no commit")
for n in [*range(count - 3, count), *(pool.nodes(1) if "risen" in sys.argv else ()), *own]:
    upgrade(n)
if "risen" in sys.argv:
    need(within(60, lambda: all(it["level"] == 6 for it in status()["catalogue"])), "no rise")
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
time.sleep(100 if "late" in sys.argv else 10)
found, saved, now = ask(get={"key": "k"}), put("third"), status()
print([it["message"][:150] for it in now["problems"]])
verdict(
    found.get("value") != "old",
    f"it reads {found.get('value')!r}; takes commits: {saved}; healthy: {now['healthy']}",
)
