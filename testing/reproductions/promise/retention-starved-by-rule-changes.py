"""Keys should expire within a few seconds of their time in every shard, also while other rules are
being set.
"""

import time

from rig import TMP, lines, need, put, run, serve, verdict, within

SHARDS, SECONDS = 4096, 40
node, addr = serve(TMP / "store")
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(shard, "c/9/m/1", "v")]} for shard in range(SHARDS)),
)
gets = lines(
    [
        {"reads": [{"get": {"shard": shard, "key": "c/9/m/1"}} for shard in range(at, at + 512)]}
        for at in range(0, SHARDS, 512)
    ]
)


def left() -> list[int]:
    results = [
        result
        for answer in run("apply", "--addr", addr, stdin=gets)
        for result in answer["results"]
    ]
    return [shard for shard, result in enumerate(results) if result["value"]]


run("retention", "set", "--addr", addr, "--keys", "c/*/m/", "--after", "2s")
began = time.monotonic()
while time.monotonic() < began + SECONDS:
    # Such as a service that states its rule whenever one of its processes starts. A `compact` has the same effect.
    run("retention", "set", "--addr", addr, "--keys", "outbox/", "--after", "30d")
    time.sleep(0.8)
stuck = left()
stopped = time.monotonic()
need(within(30, lambda: not left(), 0.5), "the keys did not expire even with no more changes")
verdict(
    not stuck,
    f"{SECONDS} s into a rule of 2 s, {len(stuck)} of {SHARDS} shards still had their key, from shard {min(stuck, default=None)} on; "
    f"they went {time.monotonic() - stopped:.0f} s after another rule was last set",
)
