"""When `compact --purge` exits with 0, no file should still have a key that was deleted before it.

Keys often name people. This one was the last of its table, and other shards are written too, as in
any real store.
"""

import time

from rig import TMP, call, lines, put, run, serve, stop, verdict

KEY, store = "user/ann@example.org", TMP / "store"
node, addr = serve(store)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(shard, "other", "v")]} for shard in (3, 1000, 2000)),
)
run("put", "--addr", addr, "--shard", 3, KEY, "v")
run("compact", "--addr", addr)
run("delete", "--addr", addr, "--shard", 3, KEY)
purged = call("compact", "--addr", addr, "--purge")
time.sleep(5)
stop(node)
holders = [
    str(file.relative_to(store))
    for file in store.rglob("*")
    if file.is_file() and KEY.encode() in file.read_bytes()
]
verdict(
    purged.returncode or not holders,
    f"the purge exits with {purged.returncode}, and the key is in {holders}",
)
