"""With `--snapshot`, a feed gives each group's keys before its commits, or fails.

It resumes from the cursor of a feed that had no snapshot. With `control` it has no cursor.
"""

import sys

from pools import Pool

from rig import call, run, verdict

pool = Pool().form()
run("put", *pool.at, "--group", "acme", "old", "v")
cursor = run("watch", *pool.at, "--groups", "--no-follow")[-1]["cursor"]
run("put", *pool.at, "--group", "acme", "new", "v")
start = () if "control" in sys.argv else ("--from", cursor)
feed = call("watch", *pool.at, "--groups", "--snapshot", "--no-follow", *start)
given = [key for key in ("old", "new") if f'"{key}"' in feed.stdout]
verdict(feed.returncode or len(given) == 2, f"it gave {given}, and exited with {feed.returncode}")
