"""An observer should lag the live node by at most 1 second, or say that it is stale, also after a
retention rule has expired keys.
"""

import time

from rig import TMP, Json, need, run, serve, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "2s")
run("put", "--addr", addr, "--shard", 1, "m/1", "expired text")


def get(*target: object) -> Json:
    return run("get", *target, "--shard", 1, "m/1")[0]


need(within(30, lambda: get("--addr", addr)["value"] is None, 0.2), "the key did not expire")
since = time.monotonic()
time.sleep(10)
live, seen = get("--addr", addr), get("--dir", store)
verdict(
    seen["stale"] or (seen["seq"], seen["value"]) == (live["seq"], live["value"]),
    f"{time.monotonic() - since:.0f} s after the expiry the node answers seq {live['seq']}, value {live['value']!r}; "
    f"the observer seq {seen['seq']}, value {seen['value']!r}, stale {seen['stale']}",
)
