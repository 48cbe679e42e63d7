"""After a purge, a deleted key should remain at most as the bound of a table, as the manual says,
and not for ever in the manifest.
"""

import os

from rig import TMP, lines, run, serve, stop, verdict

store, KEY = TMP / "store", "u/alice@example.com/profile"
node, addr = serve(store, "--shards", 8)
run(
    "load",
    "--addr",
    addr,
    stdin=lines([{"shard": 2, "key": KEY, "value": "v", "version": 1, "age_s": 100}]),
)
run("delete", "--addr", addr, "--shard", 2, KEY)
run("compact", "--addr", addr, "--purge")
stop(node)
left = [
    str(path.relative_to(store))
    for path in store.rglob("*")
    if path.is_file() and KEY.encode() in path.read_bytes()
]
verdict(
    not left,
    f"the store has {len(os.listdir(store / 'tables'))} tables, and the deleted key is in {left}",
)
