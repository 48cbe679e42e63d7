"""clients.md: "A rollback shows even once other commits have taken its `seq`s, also to a cursor that
a feed ... gave". This is bug 930 with a feed of groups.

A lone pooled node goes back to a copy of its disk, and new commits take the lost `seq`s. A feed that
resumes must fail. With `control` there are none, so the store is behind the cursor. The catalogue
is down while the lost commits are saved. With `noted` it has seen them, and the feed must be reset.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, need, parse, run, stop, verdict

pool = Pool(partitions=1).form()
group = *pool.at, "--group", "acme"


def save(*keys: str) -> None:
    for key in keys:
        run("put", *group, key, "v")


save("first")
start = run("watch", *group, "--no-follow")[-1]["cursor"]
stop(pool.children[0])
shutil.copytree(pool.dirs[0], TMP / "copy")
pool.start(0)
run("get", *group, "first")
if "noted" not in sys.argv:
    pool.kill(1, 2, 3)
save(*(f"lost{n}" for n in range(5)))
seen = run("watch", *group, "--no-follow", "--from", start)
need("lost4" in str(seen), "the feed lacks a commit")
time.sleep(3 if "noted" in sys.argv else 0)
stop(pool.children[0])
if "noted" not in sys.argv:
    pool.start(1, 2, 3)
shutil.rmtree(pool.dirs[0])
(TMP / "copy").rename(pool.dirs[0])
need(pool.start_lone(0) == ("noted" in sys.argv), "the catalogue knew more, or less")
run("get", *group, "first")
new = [] if "control" in sys.argv else [f"new{n}" for n in range(8)]
save(*new)
done = call("watch", *group, "--from", seen[-1]["cursor"], wrap=["timeout", 5])
given = [op["key"] for line in parse(done.stdout) for op in line.get("ops", ())]
if "noted" in sys.argv:
    verdict('"reset"' in done.stdout, f"it gave {done.stdout} {done.stderr}")
is_refused = "rolled back" in done.stderr
need(is_refused or given, f"the feed said nothing: {done.stderr}")
verdict(is_refused, "it is refused" if is_refused else f"it gave only {given} of 8, with no error")
