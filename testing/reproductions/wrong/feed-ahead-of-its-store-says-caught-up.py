"""A feed of groups whose cursor is ahead of its store fails, as a plain partition's does.

A lone node starts on an older copy of its directory, and stays far below the cursor's `seq`.
With `control` it starts on its own directory. The catalogue is down meanwhile, and so notices nothing.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, lines, run, stop, verdict

pool = Pool().form()
at = *pool.at, "--group", pool.group_in(0)
stop(pool.children[0])
shutil.copytree(pool.dirs[0], TMP / "old")
pool.start(0)
run("get", *at, "n")
pool.kill(2, 3, 4)
run("apply", *at, stdin=lines([{"ops": [{"op": "add", "key": "n", "by": 1}]}] * 100))
cursor = run("watch", *at, "--snapshot", "--no-follow")[-1]["cursor"]
stop(pool.children[0])
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[0])
    shutil.copytree(TMP / "old", pool.dirs[0])
pool.start(0, 2, 3, 4)
run("put", *at, "new", "v")

feed = call("watch", *at, "--from", cursor, "--no-follow")
given = [word for word in ("reset", "new") if f'"{word}"' in feed.stdout]
verdict(feed.returncode or given, f"it gave {given}, and exited with {feed.returncode}")
