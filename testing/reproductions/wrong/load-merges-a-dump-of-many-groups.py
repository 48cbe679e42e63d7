"""A dump of all groups is loaded into one, which must not get another's keys.
With `control` the dump is of that group.
"""

import sys

from pools import Pool

from rig import call, lines, need, run, verdict, within

pool = Pool(partitions=1).form()
for name in ("zeta", "acme"):
    run("put", *pool.at, "--group", name, f"m/{name}", "hi")
dump = (
    "dump",
    "--dir",
    pool.dirs[0],
    *(("--group", "acme") if "control" in sys.argv else ("--groups",)),
)
need(within(10, lambda: "m/acme" in call(*dump).stdout), "the directory does not show the commits")
saved, acme = lines(run(*dump)), (*pool.at, "--group", "acme")
run("erase", *acme)
done = call("load", *acme, stdin=saved)
keys = [line["key"] for line in run("dump", *acme)[1:]]
verdict("m/zeta" not in keys, f"load exits {done.returncode}, and acme has {keys}")
