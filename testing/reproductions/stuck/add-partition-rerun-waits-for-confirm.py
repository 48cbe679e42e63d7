"""A rerun finishes an interrupted `add-partition`, and a catalogue spares `confirm` (P157).

A new lone node is killed after it has its seat, and before the catalogue has listed it. The
catalogue is restarted only to hold that moment open. With `control` the node is not killed.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from pools import Pool

from rig import TMP, call, free_addrs, kill, need, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
pool, (new,) = Pool(partitions=1).form(), free_addrs(1)
serve = "serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new
add = "cluster", "add-partition", *pool.at, "--groups", f"x={new}", "--timeout", "15s"
pool.kill(1, 2, 3)
node, command = spawn(*serve), spawn(*add)
need(within(30, (TMP / "new/member").exists), "it got no seat")
time.sleep(2)
kill(command)
if "control" not in sys.argv:
    kill(node)
    spawn(*serve)
pool.start(1, 2, 3)
reruns = [call(*add) for _ in range(2)]
verdict(not reruns[1].returncode, f"rerun 2 exits {reruns[1].returncode} {reruns[1].stderr}")
