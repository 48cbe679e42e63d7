"""Known fault K57. A key whose timer has run out "never comes back" (timers.md).

A message gets 20 s, and is backed up. It expires, and that is backed up too. The cluster is then restored
to a moment before that, to undo something else. With `group` the manual's recipe returns only the group.
With `control` the moment is after the expiry.
"""

import shutil
import subprocess
import sys
import time

from pools import Pool

from rig import TMP, await_listening, call, need, run, verdict, within

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=1).form()
group = *pool.at, "--group", "acme"


def mark(name: str) -> str:
    """A moment that a backup covers."""
    time.sleep(2)
    moment = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
    time.sleep(2)
    run("put", *group, "mark", name)
    need(
        within(60, lambda: name in call("dump", "--from", place, "--group", "acme").stdout),
        "no backup",
    )
    return moment


mark("first")
run("put", *group, "code", "4711", "--expire-after=20s")
deadline, before = time.monotonic() + 20, mark("before")
need(within(60, lambda: not run("get", *group, "code")[0]["value"], 0.3), "it does not expire")
after = mark("after")
moment = after if "control" in sys.argv else before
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
