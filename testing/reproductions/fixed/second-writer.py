"""If the empty `lock` file is removed as stale beside a live node, no saved commit should be lost
to a second writer.
"""

from rig import TMP, call, need, parse, run, serve, stop, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "k", "v")
need(
    call("put", "--dir", store, "--shard", 1, "second", "v").returncode,
    "a second writer got in past the lock",
)
(store / "lock").unlink(missing_ok=True)
puts = {
    "second": call("put", "--dir", store, "--shard", 1, "second", "v"),
    "first": call("put", "--addr", addr, "--timeout", "3s", "--shard", 1, "first", "v"),
}
stop(node)
saved = {key: parse(done.stdout)[0]["seq"] for key, done in puts.items() if done.returncode == 0}
call("apply", "--dir", store)  # recovers, if the node did not close its store
keys = [entry["key"] for entry in parse(call("dump", "--dir", store, "--allow-stale").stdout)[1:]]
verified = call("verify", "--dir", store).returncode
verdict(
    {"k", *saved} <= set(keys) and verified == 0,
    f"saved, with their seqs: {saved}; then the keys are {keys}, and verify exits {verified}",
)
