"""A recovery that nobody went on from does not take the partition back (1021), with a catalogue too.

A lagging node is forced on while the catalogue is down, and is suspended. The other two go on, and
replace it. When it wakes, both sides stop. Once the operator has kept the others, they must go on saving
commits, and through a restart. With `control` it never wakes.
"""

import signal
import sys
import time

from disputes import expect_stop, keep
from pools import Pool

from rig import TMP, call, free_addrs, need, run, spawn, verdict, within

pool = Pool(partitions=1, replicas=3).form()
addrs, (new,) = pool.addrs, free_addrs(1)
put = ("put", "--addr", ",".join(addrs[1:3]), "--group", "g", "k", "v")
run(*put)
time.sleep(1)
pool.kill(0)
run(*put)
time.sleep(8)  # It becomes a learner.
pool.kill(1, 2, 3, 4, 5)
pool.start(0)
force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", "--addr", addrs[0])
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
pool.children[0].send_signal(signal.SIGSTOP)
pool.start(1, 2, 3, 4, 5)
run(*put)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new)
run("cluster", "replace", addrs[0], new, "--addr", addrs[1])
if "control" not in sys.argv:
    pool.children[0].send_signal(signal.SIGCONT)
    expect_stop(addrs[1])
    keep(addrs[1])
time.sleep(12)
pool.kill(1, 2)
pool.start(1, 2)
done = call(*put)
verdict(done.returncode == 0, f"a put exits with {done.returncode}: {done.stderr[-400:]}")
