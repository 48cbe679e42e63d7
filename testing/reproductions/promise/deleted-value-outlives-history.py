"""With --history 4s, a deleted value must leave the feed, also after a crash that no commit
follows. The control has no crash.
"""

from rig import TMP, call, kill, need, run, serve, verdict, within


def gone(name: str) -> bool:
    return "SECRET" not in call("watch", "--addr", addrs[name], "--from", 0, "--no-follow").stdout


addrs = {}
for name in ("control", "crashed"):
    node, addrs[name] = serve(TMP / name, "--shards", 4, "--history", "4s")
    run("put", "--addr", addrs[name], "--shard", 1, "m/1", "SECRET")
    run("delete", "--addr", addrs[name], "--shard", 1, "m/1")
kill(node)
_, addrs["crashed"] = serve(TMP / "crashed", "--history", "4s")
need(not gone("crashed"), "the feed never had the value")
need(within(60, lambda: gone("control"), 1), "the control failed")
went = within(60, lambda: gone("crashed"), 1)
verdict(went, f"within a minute of a crash, the deleted value left the feed: {bool(went)}")
