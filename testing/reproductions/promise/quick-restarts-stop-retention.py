"""A due key should go within "about 4% of its age or a few seconds" (retention.md), also on a
node that keeps crashing.

The rule is 10 s. The node is killed every 1.3 s for 40 s, and saves a commit in each of its lives.
With `control` it is stopped cleanly instead.
"""

import sys
import time

from rig import TMP, free_addrs, kill, lines, run, serve, stop, verdict, within

[addr], store = free_addrs(1), TMP / "store"
node, _ = serve(store, "--shards", 8, listen=addr)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "10s")
run("put", "--addr", addr, "--shard", 1, "m/1", "v")


def is_there():
    return run("apply", "--addr", addr, stdin=lines([{"get": {"shard": 1, "key": "m/1"}}]))[0][
        "value"
    ]


start, restarts = time.monotonic(), 0
while time.sleep(1.3) or (is_there() and time.monotonic() < start + 40):
    (stop if sys.argv[1:] == ["control"] else kill)(node)
    node, _ = serve(store, listen=addr)
    run("put", "--addr", addr, "--shard", 2, "other", "v")
    restarts += 1
age, was_there = time.monotonic() - start, is_there()
within(20, lambda: not is_there(), 0.2)
verdict(
    age < 18,
    f"under a rule of 10 s, after {restarts} restarts, the key was {'still there' if was_there else 'gone'} at {age:.0f} s; "
    f"left alone, it was {'still there' if is_there() else 'gone'} at {time.monotonic() - start:.0f} s",
)
