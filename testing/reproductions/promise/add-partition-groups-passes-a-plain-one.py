"""`add-partition --groups` that exits with 0 has given the pool a partition (P133).

The operator adds a plain partition, and runs the command again with --groups. With `control` both runs have it.
"""

from isolation import isolate

isolate(network=True)

import sys

from pools import Pool

from rig import TMP, call, free_addrs, run, spawn, system, verdict

system("ip", "link", "set", "lo", "up")
pool, (new,) = Pool(partitions=1).form(), free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new)
add = "cluster", "add-partition", *pool.at, f"x={new}"
run(*add, "--groups" if "control" in sys.argv else "--plain")
again = call(*add, "--groups")
move = call("cluster", "move", *pool.at, "--group", "acme", "--to", 1)
verdict(
    again.returncode or not move.returncode,
    f"with --groups it exits {again.returncode}, and a move there {move.returncode} {move.stderr}",
)
