"""A node on a small budget takes loads with ages, each to all 4,096 shards, until it refuses one.

It must stay within `--memory` plus 128 MiB. With `control` the keys have no ages.
"""

import sys

from rig import TMP, call, lines, need, peak_mib, run, serve, verdict

MEMORY_MIB = 16
node, addr = serve(TMP / "store", "--memory", f"{MEMORY_MIB}MiB")
age = {} if "control" in sys.argv else {"age_s": 86400}
for loads in range(100):
    rows = ({"shard": it, "key": f"w/{loads}/m/1", "value": "x"} | age for it in range(4096))
    if (done := call("load", "--addr", addr, stdin=lines(rows))).returncode:
        need("the ages of loaded keys" in done.stderr, done.stderr)
        break
run("retention", "set", "--addr", addr, "--keys", "w/", "--after", "30d")
run("compact", "--addr", addr, "--shard", 0)
peak = peak_mib(node)
verdict(peak <= MEMORY_MIB + 128, f"it peaked at {peak} MiB after {loads} loads")
