"""A key should expire at most "about 4% of its age or a few seconds" late (retention.md), also
under a hundred rules.

The store has its default 4,096 shards with one key each, and is otherwise idle. Every rule is for 5
s. The keys get 45 s.
"""

import sys
import time

from rig import TMP, lines, put, run, serve, verdict, within

SHARDS, RULES = 4096, int(sys.argv[1]) if sys.argv[1:] else 100
node, addr = serve(TMP / "store")
rules = [
    {"op": "set_retention", "shard": 0, "keys": f"kind{n}/", "after": "5s"} for n in range(RULES)
]
run(
    "apply",
    "--addr",
    addr,
    stdin=lines(
        [{"ops": rules}, {"ops": [put(n, f"kind{n % RULES}/key", "x") for n in range(SHARDS)]}]
    ),
)
started = time.monotonic()


def left():
    return len(run("dump", "--addr", addr)) - 1


gone = within(45, lambda: not left(), 3)
verdict(
    gone,
    f"with {RULES} rules of 5 s, {left()} of {SHARDS} keys are left after {time.monotonic() - started:.0f} s",
)
