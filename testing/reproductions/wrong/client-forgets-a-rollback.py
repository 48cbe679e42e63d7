"""Once a client has been told that its store was rolled back, "every request fails and says so"
(clients.md). It should not take the store back, without a word, as soon as somebody else's commit
has brought the `seq` level again.

It needs the Python client.
"""

import shutil
import subprocess
from contextlib import suppress

import shardroot
from rig import TMP, cleanup, free_addrs, lines, need, next_line, run, serve, spawn, stop, verdict

store, [addr] = TMP / "store", free_addrs(1)
node, _ = serve(store, "--shards", 8, listen=addr)
run("put", "--addr", addr, "--shard", 1, "k", "old")
stop(node)
shutil.copytree(store, TMP / "snapshot")

node, _ = serve(store, listen=addr)
client = cleanup.enter_context(shardroot.Client(addr, timeout=5))
child = spawn(
    "apply", "--addr", addr, "--timeout", "5s", stdin=subprocess.PIPE, stdout=subprocess.PIPE
)


def values() -> dict[str, str | None]:
    """What each client reads, or None for an error."""
    found: dict[str, str | None] = {"Rust": None, "Python": None}
    with suppress(OSError):
        child.stdin.write(lines([{"get": {"shard": 1, "key": "k"}}]).encode())
        child.stdin.flush()
        found["Rust"] = (next_line(child) or {}).get("value")
    with suppress(shardroot.Error):
        found["Python"] = client.get(1, "k").value.decode()
    return found


client.commit(shardroot.Commit().put(1, "k", "new"))
need(set(values().values()) == {"new"}, "the commit was not read back")
stop(node)
shutil.rmtree(store)
(TMP / "snapshot").rename(store)
serve(store, listen=addr)
need(not any(values().values()), "the rollback was not noticed at all")
run("put", "--addr", addr, "--shard", 2, "unrelated", "x")
later = values()
verdict(
    not any(later.values()),
    f'both clients had read "new", and were then told of the rollback; one commit later they read {later}',
)
