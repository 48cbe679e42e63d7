"""A node stays within `--memory` plus 128 MiB (limits.md).

100,000 small keys get timers, in commits of 1,000. One commit then deletes them all. With `long` the group's
name has 64 bytes. With `control` the keys have no timers.
"""

import sys

from pools import Pool

from rig import lines, need, peak_mib, run, verdict

pool = Pool(partitions=1).form()
group = *pool.at, "--group", "é" * 32 if "long" in sys.argv else "acme"
put = {"op": "put", "value": ""} | ({} if "control" in sys.argv else {"expire_after": "1h"})
keys = [{"key": str(n)} for n in range(100_000)]
for at in range(0, len(keys), 10_000):
    parts = (keys[n : n + 1000] for n in range(at, at + 10_000, 1000))
    run("apply", *group, stdin=lines({"ops": [put | it for it in part]} for part in parts))
need((before := peak_mib(pool.children[0])) <= 160, f"it has had {before} MiB already")
run("apply", *group, stdin=lines([{"ops": [{"op": "delete"} | it for it in keys]}]))
peak = peak_mib(pool.children[0])
verdict(peak <= 160, f"its peak rose from {before} to {peak} MiB, and its bound is 160")
