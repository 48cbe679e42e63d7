"""`compact` should not show observers a root that nobody was given."""

import time

from rig import TMP, call, kill, lines, need, put, run, serve, verdict

store = TMP / "store"


def observe():
    return run("observe", "--dir", store)[0]


run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "a")]}]))
node, addr = serve(store, "--fsync-delay", "2s")
returned = run("put", "--addr", addr, "--shard", 1, "k", "b")[0]
need(
    call("put", "--addr", addr, "--timeout", "1s", "--shard", 1, "k", "c").returncode,
    "a commit returned before its sync",
)
kill(node)  # that one is written, and never answered
node, addr = serve(store)
time.sleep(1)
before = observe()
compact = call("compact", "--addr", addr)
time.sleep(1.5)
after = observe()
need(
    run("get", "--addr", addr, "--shard", 1, "k")[0]["value"] == "c",
    "the unanswered commit was not written",
)
verdict(
    before["seq"] <= returned["seq"]
    and (after["seq"] <= returned["seq"] or after["root"] in compact.stdout),
    f"the last seq returned is {returned['seq']}; an observer shows {before['seq']} before compact and {after['seq']} after",
)
