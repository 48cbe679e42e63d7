"""After a commit that is too large for its link and timeout, the Rust client must commit again.

A proxy carries 500 kB a second toward the node, so the commit's 8 MB need 16 s. With `control` it
has 0.5 MB.
"""

import subprocess
import sys
import time

from rig import TMP, lines, next_line, put, serve, spawn, verdict, within

from harness.proxy import Proxy, Throttle

RATE, WAIT = 500_000, 35
_, addr = serve(TMP / "store", "--shards", 8)
proxy = Proxy(addr, link := Throttle(RATE), chunk=8192)
apply = spawn(
    "apply",
    "--addr",
    proxy.addr,
    "--timeout",
    "5s",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
results = []


def is_saved(value: str) -> bool:
    apply.stdin.write(lines([{"ops": [put(0, "k", value)]}]).encode())
    apply.stdin.flush()
    results.append(next_line(apply))
    return "seq" in results[-1]


start = time.monotonic()
is_saved("x" * (500_000 if "control" in sys.argv else 8_000_000))
saved = within(WAIT, lambda: is_saved("small"))
verdict(
    saved,
    f"small commit saved: {saved}, after {time.monotonic() - start:.0f} s, {len(results) - 1} tries, {len(proxy.links)} connections and "
    f"{link.carried / 1e6:.1f} MB; last: {results[-1]}",
)
