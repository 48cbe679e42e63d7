"""A load that is run again must not take far longer than the first, which also wrote.

`control` loads a dump without ages.
"""

import sys
import time

from rig import TMP, call, lines, need, put, run, serve, verdict

KEYS, SHARDS = 20_000, 4096
commits = (
    {"ops": [put(key % SHARDS, f"k{key}", "v") for key in range(at, at + 50)]}
    for at in range(0, KEYS, 50)
)
_, source = serve(TMP / "source")
_, target = serve(TMP / "target")
run("apply", "--addr", source, stdin=lines(commits))
time.sleep(3)  # so that the keys have an age
dump = call("dump", "--addr", source, *([] if "control" in sys.argv else ["--ages"])).stdout
took = []
for field in ("loaded", "unchanged"):
    began = time.monotonic()
    need(run("load", "--addr", target, stdin=dump)[0][field] == KEYS, f"not all were {field}")
    took.append(time.monotonic() - began)
verdict(took[1] < 3 + 10 * took[0], f"the load took {took[0]:.1f} s, its rerun {took[1]:.1f} s")
