"""In a pool, "a new partition fills by itself" (Q76), and a partition can be retired.

`add-partition` is run without `--groups`. It must refuse, or the operator must be able to undo the
mistake: by running it again with the flag, or by retiring the partition. `control` has the flag.
"""

import sys

from pools import Pool

from rig import TMP, await_listening, call, free_addrs, spawn, verdict

pool = Pool(partitions=1, replicas=3).form()
new = dict(zip(("z0", "z1", "z2"), free_addrs(3), strict=True))
for zone, addr in new.items():
    spawn(
        "serve", "--cluster", pool.name, "--dir", TMP / zone, "--listen", addr, "--memory", "32MiB"
    )
await_listening(*new.values())
add = "cluster", "add-partition", *map("=".join, new.items()), *pool.at

first = call(*add, *["--groups"] * ("control" in sys.argv))
if first.returncode:
    verdict("--groups" in first.stderr, f"it is refused: {first.stderr}")
again = call(*add, "--groups")
retired = call("cluster", "retire", *pool.at, "--partition", 1)
verdict(
    again.returncode == 0 or retired.returncode == 0,
    f"it exits 0 and warns {first.stderr!r}. A rerun with --groups exits {again.returncode}, and "
    f"`retire` exits {retired.returncode} {retired.stderr}",
)
