"""Known fault K40. A disappearing message must not be read long after its deadline (timers.md).

A message gets 10 s. The three copies' processes are down for 20 s, on machines that stay up. The
message must be gone when they serve again. With `control` they keep running.
"""

import sys
import time

from pools import Pool

from rig import run, verdict

pool = Pool(partitions=1, replicas=3).form()
group = *pool.at, "--group", "acme"
run("put", *group, "code", "4711", "--expire-after=10s")
deadline, nodes = time.monotonic() + 10, [] if "control" in sys.argv else [0, 1, 2]
for n in nodes:
    pool.kill(n)
time.sleep(20)
pool.start(*nodes)
shown = []
while time.monotonic() < deadline + 60:
    late = time.monotonic() - deadline
    if not run("get", *group, "code")[0]["value"]:
        break
    shown.append(late)
    time.sleep(0.2)
verdict(
    not shown,
    f"it was read {len(shown)} times, until {max(shown, default=0):.1f} s after its deadline",
)
