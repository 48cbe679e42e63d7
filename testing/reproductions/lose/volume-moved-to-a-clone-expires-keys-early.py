"""A key never expires early, also when its volume moves between clones of a running machine.

The clones have one boot id and no time service, and the second has run for 40 days longer. Keys
that are seconds old must survive a rule of 30 days there, and be dumped as new. With `control` the
second machine has a boot of its own. It needs root and a C compiler.
"""

import sys
import time
from pathlib import Path

from rig import TMP, lines, mount, put, run, serve, stop, verdict, volume, within

from harness import disks
from harness.clock import Clock

AHEAD = 40 * 86400
# A time namespace is a clone whose clocks have run on, once its offsets are hidden.
(offsets := TMP / "offsets").write_text(Path("/proc/self/timens_offsets").read_text())
hide = "true" if "control" in sys.argv else f"mount --bind {offsets} /proc/$$/timens_offsets"
clone = (
    *("unshare", "--mount", "--propagation", "private", "--time", "--fork", "--kill-child"),
    *("--monotonic", AHEAD, "--boottime", AHEAD, "sh", "-c", f'{hide} && exec "$@"', "sh"),
    *Clock(TMP, AHEAD).wrap,
)

first = volume("first", "ext4", "1G")
node, addr = serve(first / "store", "--shards", 8)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "30d")
run("apply", "--addr", addr, stdin=lines({"ops": [put(1, f"m/{n}", "new")]} for n in range(20)))
time.sleep(2)
stop(node)
disks.unmount(first)

store = mount("second", "-o", "loop", TMP / "first.img") / "store"
age = max(key["age_s"] for key in run("dump", "--dir", store, "--ages", wrap=clone)[1:21])
node, addr = serve(store, wrap=clone)


def keys() -> int:
    return sum("key" in line for line in run("dump", "--addr", addr))


within(8, lambda: keys() == 0, 0.5)
verdict(
    keys() == 20 and age < 3600,
    f"a rule of 30 days left {keys()} of 20 new keys, which were dumped as {age} s old",
)
