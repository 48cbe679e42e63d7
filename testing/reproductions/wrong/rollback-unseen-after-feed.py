"""A client remembers "the highest `seq` that it saw", and fails if the store is rolled back behind
it (clients.md). That should hold also where it saw that `seq` in the change feed, or in `info()`.

It needs the Python client. With `control` each client also reads the key before the rollback.
"""

import shutil
import sys
from contextlib import suppress

import shardroot
from rig import TMP, cleanup, free_addrs, need, run, serve, stop, verdict

store, [addr] = TMP / "store", free_addrs(1)
node, _ = serve(store, "--shards", 8, listen=addr)
run("put", "--addr", addr, "--shard", 1, "k", "old")
stop(node)
shutil.copytree(store, TMP / "snapshot")

node, _ = serve(store, listen=addr)
run("put", "--addr", addr, "--shard", 1, "k", "new")
clients = {
    name: cleanup.enter_context(shardroot.Client(addr, timeout=5)) for name in ("watch", "info")
}
change = next(change for batch in clients["watch"].watch(1) for change in batch.changes)
need(
    (change.seq, change.ops[0].value) == (2, b"new") and clients["info"].info().head.seq == 2,
    "seq 2 was not seen",
)
if sys.argv[1:] == ["control"]:
    need(
        all(client.get(1, "k").value == b"new" for client in clients.values()),
        "the key was not read",
    )

stop(node)
shutil.rmtree(store)
(TMP / "snapshot").rename(store)
serve(store, listen=addr)
answers = {}
for name, client in clients.items():
    with suppress(shardroot.Error):
        answers[name] = client.get(1, "k")
verdict(
    not answers,
    f'each client had seen seq 2, which put "new"; after a rollback to seq 1 these read with no error: {answers}',
)
