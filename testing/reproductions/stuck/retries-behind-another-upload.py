"""Retries of one unknown commit must not hold up later commits for one upload each.

On a link of 200 kB/s, `apply` with a timeout of 2 s sends two commits of 2 MB with identities, and
both end as unknown. The second is sent 6 times in all. Fewer than four uploads should have crossed
the link when a later small commit is saved. With `control` each is sent once. It needs root,
`unshare` and `tc`.
"""

import os
import subprocess
import sys
import time

if "IN_OWN_NETWORK" not in os.environ:
    os.environ["IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from rig import TMP, lines, need, next_line, put, serve, spawn, system, verdict, within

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
    child.stdin.write(lines([request]).encode())
    child.stdin.flush()
    return "seq" in next_line(child)


for number in [1] + [2] * (1 if "control" in sys.argv else 6):
    is_saved({"ops": [put(0, "k", "x" * 2_000_000)], "id": {"client": "me", "n": number}})
start = time.monotonic()
need(within(120, lambda: is_saved({"ops": [put(0, "k", "small")]})), "no later commit was saved")
took = time.monotonic() - start
sent = int(subprocess.getoutput("tc -s qdisc show dev lo").split("Sent")[1].split()[0])
verdict(
    sent < 8e6, f"the link carried {sent / 1e6:.1f} MB, and later commits failed for {took:.0f} s"
)
