"""`restore --at TIME` should be early by at most a second or 2%, also after the node's clock was
stepped back by a second.

The node commits, its clock goes back, and it commits a few more times within that second. Then it
is idle, and later it commits again. TIME is at the end of the idle spell. Run it in the checkout:
it builds testing/promises/clock.c. With `control` the clock is left alone.
"""

import struct
import sys
import time

from rig import TMP, lines, put, run, serve, system, verdict

IDLE = 20
system("cc", "-shared", "-fPIC", "-o", TMP / "clock.so", "testing/promises/clock.c")
(TMP / "shift").write_bytes(
    struct.pack("q", 0 if sys.argv[1:] == ["control"] else 1)
)  # a second fast, until it is put right
store, place = TMP / "store", TMP / "place"
node, addr = serve(
    store, "--shards", 8, wrap=("env", f"LD_PRELOAD={TMP}/clock.so", f"CLOCK_SHIFT={TMP}/shift")
)


def save(*values):
    return run(
        "apply", "--addr", addr, stdin=lines({"ops": [put(1, "k", value)]} for value in values)
    )


save("first")
time.sleep(2.5)
run("backup", "--dir", store, "--to", place)
save("before the step")
with (TMP / "shift").open("r+b") as shift:
    shift.write(bytes(8))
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
