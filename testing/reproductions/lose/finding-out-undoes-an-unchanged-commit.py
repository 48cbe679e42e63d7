"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

A key holds "old". A relay loses a put of another value until it ends as `Unknown`. The client puts
"old" again with `skip_unchanged`, and gets a receipt. The node is killed and restarted, and the
client finds out about its first put, as python.md says to. With `control` there is no restart.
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
client = Client(proxy.addr, timeout=3)
client.commit(Commit().put(0, "k", "old"))
earlier, identity = Commit().put(0, "k", "EARLIER"), None
try:
    client.commit(earlier)
except Unknown as error:
    identity = error.identity
need(identity, "the first put got through")
mended.set()
client.commit(Commit(skip_unchanged=True).put(0, "k", "old"))
if "control" not in sys.argv:
    kill(node)
    serve(TMP / "store", listen=addr)
try:
    answer = f"a receipt with seq {client.commit(earlier, identity).seq}"
except Refused as error:
    answer = f"Refused({error.cause})"
value = client.get(0, "k").value.decode()
verdict(value == "old", f"finding out gave {answer}, and the key holds {value!r}")
