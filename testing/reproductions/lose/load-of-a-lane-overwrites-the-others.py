"""A group's old dump is loaded with `--lane` and `--overwrite`, to put one conversation back. That
must be refused, or leave the other lanes alone. With `control` the dump is of that lane.
"""

import sys

from pools import Pool

from rig import call, lines, run, verdict

group, lane = (*Pool(partitions=1).form().at, "--group", "acme"), ("--lane", "c/1")
for name in ("c/1", "c/2"):
    run("put", *group, "--lane", name, "title", "old")
saved = lines(run("dump", *group, *lane * ("control" in sys.argv)))
run("put", *group, "--lane", "c/2", "title", "new")
done = call("load", *group, *lane, "--overwrite", stdin=saved)
value = run("get", *group, "--lane", "c/2", "title")[0]["value"]
verdict(value == "new", f"load exits {done.returncode}, and the other lane has the {value} title")
