"""P327: if a store is restored, "every request fails and says so, in all clients derived from this one
too". A Python client saves a value. The store is restored from an earlier backup, and the client says
so. Its process then forks, as a server does for a new worker. The same client must not give the child
the old value. With `control` the child first used it before the restore.
"""

import multiprocessing
import shutil
import sys

from rig import TMP, free_addrs, kill, need, run, serve, verdict
from shardroot import Client, Commit, Invalid

(addr,) = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
client = Client(addr, timeout=10)
client.commit(Commit().put(1, "balance", "100"))
run("backup", "--dir", TMP / "store", "--to", TMP / "backup")
client.commit(Commit().put(1, "balance", "0"))


def balance() -> object:
    try:
        return client.get(1, "balance").value
    except Invalid:
        return "invalid"


def worker() -> None:
    while theirs.recv():
        theirs.send(balance())


def ask_child() -> object:
    if not child.is_alive():
        child.start()
    ours.send(True)
    return ours.recv()


forking = multiprocessing.get_context("fork")
ours, theirs = forking.Pipe()
child = forking.Process(target=worker, daemon=True)
if "control" in sys.argv:
    need(ask_child() == b"0", "the child cannot read")
kill(node)
shutil.rmtree(TMP / "store")
run("restore", "--from", TMP / "backup", "--dir", TMP / "store")
serve(TMP / "store", listen=addr)
need(balance() == "invalid", "the parent did not notice")
seen = ask_child()
ours.send(False)
child.join()
verdict(seen == "invalid", f"the client saved 0, and in a child it reads {seen}")
