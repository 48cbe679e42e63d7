"""Only shards that changed should do disk work. Retention should leave alone a shard in which no
key is due, also while callers commit to another.

With `control` the shard has so few keys that retention reads them all.
"""

import sys

from rig import TMP, lines, need, put, run, serve, verdict, within

KEYS = 500 if "control" in sys.argv else 2000
_, addr = serve(TMP / "store", "--shards", 4)


def commit(*ops: object) -> int:
    return run("apply", "--addr", addr, stdin=lines([{"ops": list(ops)}]))[0]["seq"]


def has(shard: int, key: str) -> bool:
    commit(put(3, "traffic", "v"))
    return run("get", "--addr", addr, "--shard", shard, key)[0]["value"] is not None


commit(put(2, "m/old", "v"))
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "30s")
need(not within(20, lambda: not has(2, "m/old")), "the old key went early")
filled = commit(*(put(1, f"m/{n:04}", "v") for n in range(KEYS)))
need(within(60, lambda: not has(2, "m/old")), "the old key did not expire")
commits = run("watch", "--addr", addr, "--from", filled, "--shard", 1, "--no-follow")
need(has(1, "m/0000"), "the later keys came due too")
verdict(not commits, f"{len(commits)} commits changed a shard in which no key was due")
