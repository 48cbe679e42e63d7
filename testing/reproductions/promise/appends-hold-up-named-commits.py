"""An `append` must not stop a client's pipeline. clients.md names only conditions, `add` and
`skip_unchanged` as what a commit of another name waits for.

`apply` gets 4,000 commits for a healthy cluster, every second one with an identity of one name. The
others are plain appends, and then, for comparison, plain puts. With `control` both are puts.
"""

import sys
import time

from rig import Cluster, lines, put, run, verdict

cluster = Cluster().form()


def seconds(name: str, op: dict) -> float:
    def named(n):
        return {"id": {"client": name, "n": n + 1}, "ops": [put(1, "k", "v")]}

    text = lines({"ops": [op]} if n % 2 else named(n) for n in range(4000))
    began = time.monotonic()
    run("apply", "--addr", cluster.addr, stdin=text)
    return time.monotonic() - began


plain, append = put(0, "k", "v"), {"op": "append", "shard": 0, "prefix": "m/", "value": "v"}
tried = min(seconds(f"a{n}", plain if "control" in sys.argv else append) for n in range(2))
usual = min(seconds(f"b{n}", plain) for n in range(2))
verdict(tried < 5 * usual, f"they took {tried:.2f} s, against {usual:.2f} s with puts")
