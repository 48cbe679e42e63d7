"""Dumps of all of a pool's directories must show every group, or say that they do not (P7, P31, P107).

This is bug 931 with no slow disk. A group moves to a quiet partition, and `cluster move` returns.
A client then commits at the source. Both directories are dumped with `--groups`, the source first.
One must have the group, or fail, or be stale. With `control` a client commits at the target too.
"""

import sys

from pools import Pool

from rig import call, parse, run, verdict

pool = Pool().form(linger="5m")
group, others = pool.group_in(0), [pool.group_in(n, "other") for n in (0, 1)]
missed = 0
for target in 1, 0, 1, 0:
    for name in group, *others:
        run("put", *pool.at, "--group", name, "k", "v")
    pool.move(group, target)
    for name in others if "control" in sys.argv else [others[1 - target]]:
        run("put", *pool.at, "--group", name, "k", "w")
    dumps = [
        call("dump", "--dir", pool.dirs[n], "--groups", "--within=0s") for n in (1 - target, target)
    ]
    shown = [line for it in dumps for line in parse(it.stdout)]
    is_excused = any(it.returncode for it in dumps) or any(it.get("stale") for it in shown)
    missed += not is_excused and not any(it.get("group") == group for it in shown)
verdict(not missed, f"after {missed} of 4 moves both dumps exit 0, are fresh, and lack the group")
