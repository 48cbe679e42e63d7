"""After a purge, "make a new one, which needs nothing that has the value, and prune those before
it" (retention.md). Here the place's first backup was interrupted before the purge, as the
purge's `readers` asks. With `control` that backup runs to its end.
"""

import base64
import os
import sys

from rig import TMP, kill, lines, need, run, serve, spawn, stop, verdict, within

control = "control" in sys.argv
store, place, secret = TMP / "store", TMP / "place", os.urandom(600)


def raw(shard, key, value):
    return {
        "op": "put",
        "shard": shard,
        "key": key,
        "value_base64": base64.b64encode(value).decode(),
    }


def holders(folder):
    packs = (it for it in folder.rglob("*") if it.is_file() and "#" not in it.name)
    return [str(it.relative_to(folder)) for it in packs if secret in it.read_bytes()]


node, addr = serve(store, "--shards", 64, "--history", "1s")
commits = [{"ops": [raw(0, "secret", secret), raw(0, "k", os.urandom(500_000))]}]
commits += [{"ops": [raw(shard, "k", os.urandom(500_000))]} for shard in range(1, 64)]
run("apply", "--addr", addr, stdin=lines(commits))
run("compact", "--addr", addr)

flags = ("--dir", store, "--to", place, "--skip-history")
if control:
    run("backup", *flags)
else:
    first = spawn("backup", *flags, "--rate", "4MiB", "--jobs", 1)
    need(
        within(30, lambda: any(secret in it.read_bytes() for it in place.glob("packs/*.pack"))),
        "no pack",
    )
    kill(first)
    need(not any(place.glob("backups/*.backup")), "the first backup ended")
need(holders(place), "the value is not in the place")

run("delete", "--addr", addr, "--shard", 0, "secret")
run("compact", "--addr", addr, "--purge", "--shard", 0)
need(not holders(store), "the purge left the value in the store")
for n in range(3):
    run("backup", *flags)
    run("backup", "prune", "--from", place, "--keep", 1)
    run("apply", "--addr", addr, stdin=lines([{"ops": [raw(0, f"k{n}", b"v")]}]))
stop(node)
left = holders(place)
verdict(not left, f"after the purge, three backups and three prunes to one, the value is in {left}")
