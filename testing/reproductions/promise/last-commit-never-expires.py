"""A key should expire within a few seconds of its time, also if its commit was the last before a
crash and none follows.
"""

from rig import TMP, kill, need, run, serve, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "4s")
run("put", "--addr", addr, "--shard", 1, "m/earlier", "v")
run("put", "--addr", addr, "--shard", 2, "m/last", "v")
kill(node)
node, addr = serve(store)


def is_gone(shard, key):
    return run("get", "--addr", addr, "--shard", shard, key)[0]["value"] is None


need(within(30, lambda: is_gone(1, "m/earlier"), 0.5), "the earlier key did not expire")
went = within(30, lambda: is_gone(2, "m/last"), 0.5)
verdict(
    went,
    f"under a rule of 4 s the earlier key went, and the last one {'went too' if went else 'is still there 30 s later'}",
)
