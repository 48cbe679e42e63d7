"""Partition 0 of one pool and partition 1 of another seed a cluster, with no override. That must be
refused, or the groups of both served. With `control` their ranges do not meet.
"""

import sys

from pools import Pool

from rig import TMP, call, run, stop, verdict

pool, groups = Pool(), []
for number, partitions in enumerate((2 if "control" in sys.argv else 1, 2)):
    old = Pool(partitions=partitions, name=f"old{number}").form()
    for stem in "abcd":
        groups.append(old.group_in(number, f"{stem}{number}-"))
        run("put", *old.at, "--group", groups[-1], "m/1", "hi")
    stop(old.children[number])
    old.kill()
    pool.kill(number)
    place, pool.dirs[number] = TMP / f"place{number}", TMP / f"seed{number}"
    run("backup", "--dir", old.dirs[number], "--to", place, "--allow-stale")
    run("restore", "--from", place, "--dir", pool.dirs[number])
    pool.start(number)
if (done := call("cluster", "init", pool.topology, "--groups")).returncode:
    verdict("group" in done.stderr, done.stderr)
lost = [it for it in groups if run("get", *pool.at, "--group", it, "m/1")[0]["value"] != "hi"]
verdict(not lost, f"of {len(groups)} groups, these are empty: {lost}")
