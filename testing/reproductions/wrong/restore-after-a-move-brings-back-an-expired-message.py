"""After a restore "a key that has expired stays gone" (deletion.md, bug 1736).

A message gets 30 s. Its group then moves, and the partition that it left is quiet. The message expires, and
that is backed up. The cluster is restored to a moment before the move. With `group` the manual's recipe
returns only the group. With `control` nothing moves.
"""

import shutil
import subprocess
import sys
import time

from pools import Pool

from rig import TMP, await_listening, call, need, run, verdict, within

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s").form()
group = *pool.at, "--group", "acme"


def mark(name: str) -> str:
    """A moment that a backup covers."""
    time.sleep(2)
    moment = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
    time.sleep(2)
    run("put", *group, "mark", name)
    dump = "dump", "--from", place, "--group", "acme"
    need(within(60, lambda: name in call(*dump).stdout, 0.5), "no backup")
    return moment


mark("first")
run("put", *group, "code", "4711", "--expire-after=30s")
deadline, moment = time.monotonic() + 30, mark("before")
if "control" not in sys.argv:
    pool.move("acme", 1 - pool.locate("acme"))
need(within(60, lambda: not run("get", *group, "code")[0]["value"], 0.5), "it does not expire")
mark("after")
time.sleep(3)
if "group" in sys.argv:
    recipe = subprocess.run(
        ["bash", "-c", pool.recipe_for_one_group(place, moment)], cwd=TMP, check=False
    )
    need(recipe.returncode == 0, "the recipe failed")
else:
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)
    await_listening(*pool.addrs)
    run("cluster", "restore", "--from", place, pool.topology, "--take-over", "--at", moment)
late, found = time.monotonic() - deadline, run("get", *group, "code")[0]["value"]
verdict(
    not found,
    f"{late:.0f} s after its deadline, and after its delete was backed up, it reads {found}",
)
