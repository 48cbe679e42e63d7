"""`restore --at TIME` should be early by at most a second or 2%, also after the node's clock was
stepped back by a second.

The node commits, its clock goes back, and it commits a few more times within that second. Then it
is idle, and later it commits again. TIME is at the end of the idle spell. It needs a C compiler.
With `control` the clock is left alone.
"""

import sys
import time

from rig import TMP, lines, put, run, serve, verdict

from harness.clock import Clock

IDLE = 20
clock = Clock(TMP, 0 if sys.argv[1:] == ["control"] else 1)  # a second fast, until it is put right
store, place = TMP / "store", TMP / "place"
node, addr = serve(store, "--shards", 8, wrap=clock.wrap)


def save(*values):
    return run(
        "apply", "--addr", addr, stdin=lines({"ops": [put(1, "k", value)]} for value in values)
    )


save("first")
time.sleep(2.5)
run("backup", "--dir", store, "--to", place)
save("before the step")
clock.shift(0)
save("after the step", "the last before TIME")
time.sleep(IDLE)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(2)
save("the mistake")
time.sleep(1.5)
run("backup", "--dir", store, "--to", place)
dates = [change["time"] for change in run("watch", "--addr", addr, "--from", 0, "--no-follow")]
run("restore", "--from", place, "--dir", TMP / "restored", "--at", moment)
[found] = run("get", "--dir", TMP / "restored", "--shard", 1, "k")
print("the commits' dates:", dates)
verdict(
    found["value"] == "the last before TIME",
    f"restore --at {moment}, {IDLE} s after the last commit, exited 0 and gave {found['value']!r}",
)
