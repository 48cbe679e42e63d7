"""After `compact --group`, the end of a move and `--history`, no file may have a deleted value."""

import base64
import os
import sys
import time

from pools import Pool

from rig import call, lines, need, run, spawn, verdict, within

SECRET = base64.b64encode(os.urandom(30))


def holders(nodes):
    found = []
    for path in (it for n in nodes for it in pool.dirs[n].rglob("*")):
        try:
            found += [f"{path.parent.name}/{path.name}"] * (SECRET in path.read_bytes())
        except OSError:
            continue
    return found


def commit(op, key, **more):
    ops = [{"op": op, "lane": "c", "key": key, **more}]
    run("apply", *pool.at, "--group", group, stdin=lines([{"ops": ops}]))


pool = Pool("--history", "8s", replicas=3).form()
group = pool.group_in(0)
commit("put", "a", value=SECRET.decode())
for key in "bc":
    commit("put", key, value=base64.b64encode(os.urandom(150_000)).decode())
mover = spawn("cluster", "move", *pool.at, "--group", group, "--to", 1, "--move-rate", "50kB")
need(within(30, lambda: holders(pool.nodes(1))), "the move did not begin")
time.sleep(0.5)  # The mover now rests after a large value.
if "control" in sys.argv:
    mover.wait()
commit("delete", "a")
compact = "compact", *pool.at, "--group", group
need(within(60, lambda: call(*compact).returncode == 0, 1), "compact keeps failing")
need(mover.wait(60) == 0, "the move failed")
need(
    within(60, lambda: all(it["state"] == "owned" for it in run("ranges", *pool.at))),
    "the old copy stays",
)
within(30, lambda: not holders(range(6)), 1)
source, target = holders(pool.nodes(0)), holders(pool.nodes(1))
verdict(not source + target, f"30 s later the source has it in {source}, the target in {target}")
