"""A restored store of one pool seeds a new partition of another, with no word about
losing data. That must be refused, or its groups served. With `wait` it also looks whether they are
still on disk after the linger. With `control` the store seeds that pool's first partition.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, free_addrs, run, spawn, stop, verdict, within

group, old = ("--group", "acme"), Pool(partitions=1, name="old").form()
run("put", *old.at, *group, "m/1", "hi")
stop(old.children[0])
run("backup", "--dir", old.dirs[0], "--to", TMP / "place", "--allow-stale")
pool, seed = Pool(partitions=1), TMP / "seed"
run("restore", "--from", TMP / "place", "--dir", seed)
if "control" in sys.argv:
    pool.kill(0)
    pool.dirs[0] = seed
    pool.start(0)
    run("cluster", "init", pool.topology, "--groups", "--renumber")
else:
    pool.form()
    [addr] = free_addrs(1)
    spawn("serve", "--cluster", pool.name, "--dir", seed, "--listen", addr)
    added = call("cluster", "add-partition", f"z0={addr}", "--groups", "--renumber", *pool.at)
    if added.returncode:
        verdict("group" in added.stderr, added.stderr)
is_served = within(15, lambda: run("get", *pool.at, *group, "m/1")[0]["value"] == "hi", 0.5)
time.sleep(320 * ("wait" in sys.argv))
is_kept = "m/1" in call("dump", "--dir", seed, "--groups", "--sealed").stdout
verdict(is_served, f"its key is served: {is_served}, and still on disk: {is_kept}")
