"""`restore --at TIME` should give a root that was saved by then, also if the node's clock was a
minute behind for a moment after TIME.

A good commit, a pause with TIME in it, and then a mistake while the clock is behind. The clock is
put right, and commits go on. It needs a C compiler. With `control` the clock is left alone.
"""

import sys
import time

from rig import TMP, run, serve, verdict

from harness.clock import Clock

clock = Clock(TMP)


store, place = TMP / "store", TMP / "place"
node, addr = serve(store, "--shards", 8, wrap=clock.wrap)


def save(key, value):
    run("put", "--addr", addr, "--shard", 1, key, value)


save("k", "first")
time.sleep(2.5)
run("backup", "--dir", store, "--to", place)
save("k", "good")
time.sleep(3)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
time.sleep(6)
clock.shift(0 if sys.argv[1:] == ["control"] else -60)
save("k", "the mistake")
clock.shift(0)
for _ in range(2):
    time.sleep(1.5)
    save("other", "v")
time.sleep(1.5)
run("backup", "--dir", store, "--to", place)
print(
    "the commits' dates:",
    [it["time"] for it in run("watch", "--addr", addr, "--from", 0, "--no-follow")],
)
run("restore", "--from", place, "--dir", TMP / "restored", "--at", moment)
[found] = run("get", "--dir", TMP / "restored", "--shard", 1, "k")
verdict(
    found["value"] != "the mistake",
    f"restore --at {moment}, 6 s before the mistake, exited 0 and gave {found['value']!r}",
)
