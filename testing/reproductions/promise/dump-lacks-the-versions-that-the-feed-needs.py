"""`dump --cursor` and then `watch --from` should be enough to follow a store, as feeds.md says.
But the feed deletes by version (`before_seq`, which every expiry has), and a dump prints no
versions.

Two stores get the same two keys in opposite orders, and then the same commit. If their dumps and
feeds read the same while their contents differ, no consumer can be right about both. With `control`
that commit deletes a range with no `before_seq`.
"""

import sys

from rig import TMP, lines, need, put, run, serve, verdict

deletion = (
    {"op": "delete_range", "shard": 1, "start": "m/a", "end": "m/b"}
    if sys.argv[1:] == ["control"]
    else {"op": "expire", "shard": 1, "keys": "m/", "before_seq": 2}
)
told, left = [], []
for keys in ("m/a", "m/b"), ("m/b", "m/a"):
    _, addr = serve(TMP / keys[0][-1], "--shards", 8)
    run("apply", "--addr", addr, stdin=lines({"ops": [put(1, key, "hi")]} for key in keys))
    first, *entries = run("dump", "--addr", addr, "--cursor")
    run("apply", "--addr", addr, stdin=lines([{"ops": [deletion]}]))
    feed = run("watch", "--addr", addr, "--from", first["cursor"], "--no-follow")
    told.append((first["seq"], entries, [(change["seq"], change["ops"]) for change in feed]))
    left.append([entry["key"] for entry in run("dump", "--addr", addr)[1:]])
need(all(len(keys) == 1 for keys in left), "the commit did not delete one key")
verdict(
    told[0] != told[1] or left[0] == left[1],
    f"the two dumps and feeds were {'the same' if told[0] == told[1] else 'different'}, and the stores then had {left[0]} and {left[1]}",
)
