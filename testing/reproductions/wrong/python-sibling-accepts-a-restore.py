"""Once its store is restored, a client should get an error for every request (failures.md),
also through `partition(0)`.

The client saves a value, the store is restored from an earlier backup, and the client reads the key
through its first `partition(0)`. It needs the Python client. With `control` the client is made with
`partition=0`, so that both share what they have seen.
"""

import sys
import time
from collections.abc import Callable

import shardroot
from rig import TMP, free_addrs, need, run, serve, stop, verdict

[addr], store = free_addrs(1), TMP / "store"
node, _ = serve(store, "--shards", 8, listen=addr)
client = shardroot.Client(addr, timeout=5, partition=0 if sys.argv[1:] == ["control"] else None)
client.commit(shardroot.Commit().put(1, "k", "old"))
time.sleep(1.2)
run("backup", "--dir", store, "--to", TMP / "place")
client.commit(shardroot.Commit().put(1, "k", "new"))
stop(node)
run("restore", "--from", TMP / "place", "--dir", TMP / "restored")
serve(TMP / "restored", listen=addr)


def said(ask: Callable[[], object]) -> str:
    try:
        return repr(ask())
    except shardroot.Error as error:
        return type(error).__name__


need(said(lambda: client.get(1, "k")) == "Invalid", "the client itself took the restored store")
read = said(lambda: client.partition(0).get(1, "k"))
saved = said(lambda: client.partition(0).commit(shardroot.Commit().put(1, "other", "v")).seq)
verdict(
    read == saved == "Invalid",
    f"the client saved 'new' and gets Invalid; its partition(0) read {read}, and its commit gave {saved}",
)
