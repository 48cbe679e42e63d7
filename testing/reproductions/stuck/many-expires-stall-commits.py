"""One commit within the limits should not stop all other commits for long, however many `expire`s
it has. It may be refused.
"""

import time
from collections.abc import Callable

from rig import TMP, Json, call, lines, need, run, serve, spawn, verdict

CONVERSATIONS = 50_000
node, addr = serve(TMP / "store", "--shards", 8)


def longest_wait(expiry: Callable[[int], Json], shard: int) -> float:
    """The longest that a put to another shard waits, while each conversation is expired and has its counter changed."""
    adds = [
        {"op": "add", "shard": shard, "key": f"c/{n}/expiries", "by": 1}
        for n in range(CONVERSATIONS)
    ]
    run("apply", "--addr", addr, stdin=lines([{"ops": adds}]))
    (TMP / "commit").write_text(
        lines([{"ops": [expiry(n) | {"shard": shard} for n in range(CONVERSATIONS)] + adds}])
    )
    sweep, longest = (
        spawn("apply", "--addr", addr, "--timeout", "200s", stdin=(TMP / "commit").open()),
        0.0,
    )
    while sweep.poll() is None and longest < 20:
        began = time.monotonic()
        call("put", "--addr", addr, "--timeout", "25s", "--shard", 7, "k", "v")
        longest = max(longest, time.monotonic() - began)
    return longest


ranges = longest_wait(
    lambda n: {"op": "delete_range", "start": f"c/{n}/m/", "end": f"c/{n}/m0", "before_seq": 1000},
    1,
)
need(ranges < 5, f"the machine is too busy: a put waited {ranges:.1f} s")
patterns = longest_wait(lambda n: {"op": "expire", "keys": f"c/{n}/m/", "before_seq": 1000}, 2)
verdict(
    patterns < 5,
    f"a put to another shard waited {patterns:.1f} s behind {CONVERSATIONS} expires, and {ranges:.1f} s behind as many range deletes",
)
