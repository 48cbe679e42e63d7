"""Refusals must stop when the overload does. Syncs take 600 ms, and callers give up after 250 ms
for a while. Then they stop, and one caller with the default timeout puts a few bytes on the idle
node. `control` has the first callers wait too.
"""

import os
import sys
import time

from rig import TMP, call, need, serve, verdict

SPELL = int(os.environ.get("SPELL", 22))
node, addr = serve(TMP / "store", "--shards", 8, "--memory", "32MiB", "--fsync-delay", "600ms")
stop_at, timeout = time.monotonic() + SPELL, "30s" if "control" in sys.argv else "250ms"
while time.monotonic() < stop_at:
    call("put", "--addr", addr, "--timeout", timeout, "--shard", 0, "key", stdin="v" * 2_000_000)
    time.sleep(0.05)
began, refusals = time.monotonic(), []
while (done := call("put", "--addr", addr, "--shard", 0, "k", "v")).returncode:
    need(time.monotonic() < began + 4 * SPELL, done.stderr)
    refusals.append(done.stderr)
    time.sleep(0.2)
waited = time.monotonic() - began
verdict(
    waited < 5 or not refusals,
    f"the idle node took a put after {waited:.0f} s and {len(refusals)} refusals {refusals[-1:]}",
)
