"""A feed and a dump of all groups are given `--lane`. They must refuse it, or give no other lane.
With `control` they are of one group.
"""

import sys

from pools import Pool

from rig import call, parse, run, verdict

pool = Pool(partitions=1).form()
for lane in ("private", "public"):
    run("put", *pool.at, "--group", "acme", "--lane", lane, "m/1", "hi")
whose = ("--group", "acme") if "control" in sys.argv else ("--groups",)
wrong = [
    command[0]
    for command in (
        ("watch", *pool.at, "--snapshot", "--no-follow"),
        ("dump", "--dir", pool.dirs[0]),
    )
    if any(
        line.get("lane") == "private"
        for line in parse(call(*command, *whose, "--lane", "public").stdout)
    )
]
verdict(not wrong, f"these gave another lane: {wrong}")
