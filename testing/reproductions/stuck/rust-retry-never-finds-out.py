"""A Rust client's retry should get the receipt that comes for the same commit while it waits.

On a link of 200 kB/s, `apply` sends a commit of 1 MB with an identity, which needs 5 s, and has a
timeout of 4 s. It is sent again after each `unknown`, for 45 s. With `control` the timeout is 8 s.
It needs root, `unshare` and `tc`.
"""

import json
import os
import subprocess
import sys
import time

if "IN_OWN_NETWORK" not in os.environ:
    os.environ["IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from rig import TMP, need, next_line, put, run, serve, spawn, system, verdict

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
child = spawn(
    "apply", "--addr", addr, "--timeout", "8s" if "control" in sys.argv else "4s", **pipes
)


def is_saved(request: dict) -> bool:
    child.stdin.write(json.dumps(request).encode() + b"\n")
    child.stdin.flush()
    return "seq" in next_line(child)


start, tries = time.monotonic(), 1
request = {"ops": [put(0, "k", "x" * 1_000_000)], "id": {"client": "me", "n": 1}}
while not (knows := is_saved(request)) and time.monotonic() < start + 45:
    tries += 1
need(run("status", "--dir", TMP / "store")[0]["seq"] == 1, "it was not saved")
verdict(
    knows,
    f"it is saved, and {tries} tries in {time.monotonic() - start:.0f} s gave {'a' if knows else 'no'} receipt",
)
