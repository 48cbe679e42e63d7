"""An expired value must not be readable from a quiet directory once its history has passed. The
control sends an empty commit.
"""

from rig import TMP, call, lines, need, run, serve, verdict, within


def gone(*target: object) -> bool:
    return "SECRET" not in call("get", *target, "--shard", 1, "m/1").stdout


control, quiet = dirs = TMP / "control", TMP / "quiet"
addrs = {it: serve(it, "--shards", 4, "--history", "4s")[1] for it in dirs}
for it, addr in addrs.items():
    run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "2s")
    run("put", "--addr", addr, "--shard", 1, "m/1", "SECRET")
    need(within(1, lambda it=it: not gone("--dir", it)), "an observer never saw the value")
for addr in addrs.values():
    need(within(30, lambda addr=addr: gone("--addr", addr), 1), "the key did not expire")
run("apply", "--addr", addrs[control], stdin=lines([{"ops": []}]))
need(within(30, lambda: gone("--dir", control), 1), "the control failed")
went = within(60, lambda: gone("--dir", quiet), 1)
verdict(went, f"within a minute, get --dir no longer gave the expired value: {bool(went)}")
