"""After a purge, a new backup "needs nothing that has the value" (retention.md). Here the
store was restored to a root between two backups, and is purged before its first backup. With
`control` it is restored to the backup's own root.
"""

import base64
import os
import sys

from rig import TMP, call, lines, need, put, run, serve, stop, verdict

control = "control" in sys.argv
old, store, place, secret = TMP / "old", TMP / "store", TMP / "place", os.urandom(600)


def holders(folder):
    files = (it for it in folder.rglob("*") if it.is_file())
    return [str(it.relative_to(folder)) for it in files if secret in it.read_bytes()]


def save(op):
    run("apply", "--addr", addr, stdin=lines([{"ops": [op]}]))


node, addr = serve(old, "--shards", 8)
save({"op": "put", "shard": 1, "key": "secret", "value_base64": base64.b64encode(secret).decode()})
run("delete", "--addr", addr, "--shard", 1, "secret")
save(put(2, "good", "v"))
save(put(2, "mistake", "v"))
run("backup", "--dir", old, "--to", place)
stop(node)

run("restore", "--from", place, "--dir", store, "--seq", 4 if control else 3)
node, addr = serve(store)
need(holders(store), "the restored store has nothing to purge")
run("compact", "--addr", addr, "--purge")
need(not holders(store), "the purge left the value in the store")
save(put(2, "later", "v"))
run("backup", "--dir", store, "--to", place, "--take-over")
run("backup", "prune", "--from", place, "--keep", 1)
stop(node)
left = holders(place)
back = call("restore", "--from", place, "--dir", TMP / "back", "--seq", 1).returncode == 0
verdict(
    not left,
    f"after purge, backup and prune --keep 1 the value is in {left}; a restore gives it: {back}",
)
