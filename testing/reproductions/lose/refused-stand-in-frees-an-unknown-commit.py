"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

A relay loses the first commit of each of some clients, until it ends as `Unknown`. Then the node's
disk fails (a limit on file size), while another program writes too. Each client tries a commit,
which is refused. The node is restarted with a good disk, each client saves a later value, and then
finds out about its first commit, as python.md says to. With `control` the disk does not fail.
"""

import resource
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from rig import TMP, free_addrs, kill, need, serve, spawn, verdict
from shardroot import Client, Commit, Refused, Unknown

from harness.proxy import Proxy, cut_at, hang_up

CLIENTS = 24
[addr] = free_addrs(1)
# The signal of that limit is ignored, so that writes fail instead.
node, _ = serve(
    TMP / "store", "--shards", 8, listen=addr, wrap=["sh", "-c", 'trap "" XFSZ; exec "$@"', "-"]
)
mended = threading.Event()
lossy = cut_at(b"EARLIER", until=mended)
proxy = Proxy(addr, lossy, lossy, ending=hang_up)


def earlier(n: int) -> Commit:
    return Commit().put(0, f"k{n}", "EARLIER")


def lose(n: int):
    try:
        clients[n].commit(earlier(n))
    except Unknown as error:
        return error.identity
    need(False, "the first commit got through")


def try_once(n: int) -> None:
    with suppress(Refused, Unknown):
        clients[n].commit(Commit().put(1, f"other{n}", "x"))


clients = [Client(proxy.addr, timeout=3) for _ in range(CLIENTS)]
with ThreadPoolExecutor(CLIENTS) as pool:
    identities = list(pool.map(lose, range(CLIENTS)))
    mended.set()
    if "control" not in sys.argv:
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    other = spawn("bench", "--addr", addr, "--rate", 2000, "--duration", "60s")
    time.sleep(1)
    list(pool.map(try_once, range(CLIENTS)))
kill(other)
kill(node)
serve(TMP / "store", listen=addr)

overwritten = 0
for n, client in enumerate(clients):
    client.commit(Commit().put(0, f"k{n}", "later"))
    with suppress(Refused):
        client.commit(earlier(n), identities[n])
    overwritten += client.get(0, f"k{n}").value != b"later"
verdict(
    not overwritten,
    f"finding out put the unknown commit over the later one for {overwritten} of {CLIENTS} clients",
)
