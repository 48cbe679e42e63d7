"""A pool's dumps with `--sealed --allow-stale` must miss no group while its source keeps its copy.

The target is dumped, a group moves while one of its letters waits, and the source is dumped.
With `control` the letter has arrived before the move.
"""

import sys
import time

from pools import Pool

from rig import call, lines, need, run, verdict


def dump(partition):
    pool.return_root(partition)
    time.sleep(2)
    return call("dump", "--dir", pool.dirs[partition], "--groups", "--sealed", "--allow-stale")


pool = Pool(partitions=3).form(linger="5m")  # The default.
sender, receiver = pool.group_in(0), pool.group_in(2)
run("put", *pool.at, "--group", sender, "k", "saved-long-ago")
target = dump(1)
need(target.returncode == 0, target.stderr)
if "control" not in sys.argv:
    pool.kill(2)  # It only keeps the letter on its way during the seal.
letter = {"group": receiver, "ops": [{"op": "put", "key": "k", "value": "hello"}]}
run("apply", *pool.at, "--group", sender, stdin=lines([{"ops": [], "send": [letter]}]))
time.sleep(1)
pool.move(sender, 1)
time.sleep(5)
source = dump(0)
has_key = "saved-long-ago" in target.stdout + source.stdout
verdict(
    has_key or source.returncode,
    f"the source's dump gave {source.returncode}, and a dump has the key: {has_key} {source.stderr}",
)
