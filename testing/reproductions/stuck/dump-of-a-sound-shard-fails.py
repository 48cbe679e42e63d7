"""One node is down, and each of the other two has a bad table, in shards 1 and 2.

A dump of shard 3, which is sound everywhere, must go on as reads of it do. With `control` only one
of the two is damaged.
"""

import os
import sys
import time

from rig import Cluster, call, lines, need, put, run, verdict, within

cluster = Cluster("--scrub-period", "1s").form()
puts = ({"ops": [put(n % 4, f"k{n}", os.urandom(200).hex())]} for n in range(400))
run("apply", "--addr", cluster.addr, stdin=lines(puts))
run("compact", "--addr", cluster.addr)
cluster.stop(2)
run("put", "--addr", cluster.addr, "--shard", 0, "a", "b")
damaged = (0,) if "control" in sys.argv else (0, 1)
for node in damaged:
    table = next((cluster.dirs[node] / "tables").glob(f"{node + 1:05}-*"))
    with table.open("r+b") as file:
        file.seek(100)
        file.write(os.urandom(8))


def named():
    return sum("damaged" in it for it in cluster.problems()) >= len(damaged)


need(within(30, named), "the scrub found no damage")
time.sleep(3)
for shard in range(4):
    found = run("scan", "--addr", cluster.addr, "--shard", shard, "--limit", 1000)
    need(len(found[0]["entries"]) >= 100, "a scan is short")
dump = call("dump", "--addr", cluster.addr, "--shard", 3, "--timeout", "10s")
verdict(
    dump.returncode == 0,
    f"every shard can be scanned, and the dump of sound shard 3 exits {dump.returncode} {dump.stderr}",
)
