"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

A relay loses every connection that carries the first commit, until that ends as `Unknown`. The node
is restarted, a later commit to the same key is saved, and the client then finds out about the
first, as python.md says to. With `late` the restart follows the later commit. With `control` there
is none.
"""

import sys
import threading

from rig import TMP, free_addrs, kill, need, serve, verdict
from shardroot import Client, Commit, Refused, Unknown

from harness.proxy import Proxy, cut_at, hang_up

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
mended = threading.Event()
lossy = cut_at(b"EARLIER", until=mended)
proxy = Proxy(addr, lossy, lossy, ending=hang_up)


def restart() -> None:
    kill(node)
    serve(TMP / "store", listen=addr)


client = Client(proxy.addr, timeout=3)
earlier = Commit().put(0, "k", "EARLIER")
try:
    client.commit(earlier)
    need(False, "the first commit got through")
except Unknown as error:
    identity = error.identity
mended.set()
if not sys.argv[1:]:
    restart()
later = client.commit(Commit().put(0, "k", "later"))
if "late" in sys.argv:
    restart()
try:
    answer = f"a receipt with seq {client.commit(earlier, identity).seq}"
except Refused as error:
    answer = f"Refused({error.cause})"
value = client.get(0, "k").value.decode()
verdict(
    value == "later",
    f"the later commit has seq {later.seq}; finding out about the unknown one gave {answer}, "
    f"and the key holds {value!r}",
)
