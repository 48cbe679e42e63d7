"""Retries of one unknown commit must not hold up later commits for one upload each.

On a link of 200 kB/s, `apply` sends a commit of 2 MB with an identity, which needs 10 s, and has a
timeout of 2 s. It is sent 6 times in all. A small commit should then be saved within 30 s, which is
three uploads. With `control` it is sent once. It needs root, `unshare` and `tc`.
"""

import json
import os
import subprocess
import sys
import time

if "IN_OWN_NETWORK" not in os.environ:
    os.environ["IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from rig import TMP, next_line, put, serve, spawn, system, verdict

system("ip", "link", "set", "lo", "up", "mtu", 1500)
_, addr = serve(TMP / "store", "--shards", 8)
system(
    *[
        "tc",
        "qdisc",
        "add",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        "1600kbit",
        "burst",
        "4k",
        "latency",
        "200ms",
    ]
)
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
child = spawn("apply", "--addr", addr, "--timeout", "2s", **pipes)


def is_saved(request: dict) -> bool:
    child.stdin.write(json.dumps(request).encode() + b"\n")
    child.stdin.flush()
    return "seq" in next_line(child)


for _ in range(1 if "control" in sys.argv else 6):
    is_saved({"ops": [put(0, "k", "x" * 2_000_000)], "id": {"client": "me", "n": 1}})
start = time.monotonic()
while not is_saved({"ops": [put(0, "k", "small")]}) and time.monotonic() < start + 60:
    pass
took = time.monotonic() - start
verdict(took < 30, f"later commits failed for {took:.0f} s (the script stops at 60)")
