"""A move is cancelled only for the reasons in pool.md.

A group has gone from partition 0, where its copy lingers, through 1 to 2. While it moves on to 3,
partition 1 is retired. With `control` it is not.
"""

import os
import subprocess
import sys

from pools import Pool

from rig import lines, need, run, spawn, verdict

pool = Pool("--history", "2s", partitions=4).form()
name = pool.group_in(0)
group = (*pool.at, "--group", name)
puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(500).hex()} for n in range(1500))
run("apply", *group, stdin=lines({"ops": [it]} for it in puts))
run("cluster", "move", *group, "--to", 1, "--linger", "1h")
pool.move(name, 2)
move = ("cluster", "move", *group, "--to", 3, "--move-rate", "40KB")
mover = spawn(*move, stderr=subprocess.PIPE)
if "control" not in sys.argv:
    pool.retire(1)
    need(mover.poll() != 0, "the move ended first")
said = mover.communicate()[1].decode()
verdict(not mover.returncode, f"the move exits {mover.returncode}: {said}")
