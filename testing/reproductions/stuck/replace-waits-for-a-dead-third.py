"""One node of three is dead. `cluster replace` of a second, live node must end once the new node is
ready (replication.md, Members).
"""

import sys
import time

from rig import Cluster, lines, put, run, spawn, verdict, within

c = Cluster(spares=1).form()
run("apply", "--addr", c.addr, stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(100)))
leader = c.leader()
dead, old = [n for n in range(3) if n != leader]
if "control" not in sys.argv:
    c.kill(dead)
    time.sleep(7)
swap = spawn("cluster", "replace", c.addrs[old], c.addrs[3], "--addr", c.addrs[leader])
ended = within(30, lambda: swap.poll() is not None)
said = "; ".join(c.problems())
outcome = f"ended with {swap.returncode}" if ended else "had not ended after 30 s"
verdict(ended, f"replace {outcome}: {said}")
