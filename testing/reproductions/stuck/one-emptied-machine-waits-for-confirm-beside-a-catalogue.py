"""With a catalogue "no election has to wait for `cluster confirm`" (P157).

The manual lets the catalogue share machines. All nodes restart, and one machine is back with an
empty disk, which had one data node and one of the catalogue. With `control` it had only the first.
"""

from isolation import isolate

isolate(network=True)

import shutil
import sys
import time

from pools import Pool

from rig import call, run, system, verdict

system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=1, replicas=3).form()
run("put", *pool.at, "--group", "acme", "k", "v")
time.sleep(2)
pool.kill()
for n in [0] if "control" in sys.argv else [0, 3]:
    shutil.rmtree(pool.dirs[n])
pool.start(*range(6))
read = call("get", *pool.at, "--group", "acme", "k", "--timeout", "40s")
asks = "`cluster confirm" in call("cluster", "status", *pool.at).stdout
verdict(read.returncode == 0, f"a read exits {read.returncode}; a node asks for confirm: {asks}")
