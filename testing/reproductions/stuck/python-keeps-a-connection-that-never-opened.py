"""A Python request should not wait for long after an outage of 1.5 s.

The node is paused for 19 s, and then serves the client for 18 s. Then a relay drops its connections
in silence, and for 1.5 s takes new ones without passing them on. With `control` there is no pause.
"""

import signal
import sys
import threading
import time
from itertools import takewhile

from rig import TMP, serve, verdict
from shardroot import Client, Commit, Error

from harness.proxy import Proxy, dial, tell_nobody

node, addr = serve(TMP / "store", "--shards", 8)
lost_at = back_at = 0.0


def carry(link, chunks):
    return takewhile(lambda _: link.opened > lost_at, chunks)


proxy = Proxy(
    lambda link: dial(addr) if link.opened > back_at else None, carry, carry, ending=tell_nobody
)
client, commit = Client(proxy.addr), Commit().put(0, "k", "v")
client.commit(commit)
if "control" not in sys.argv:
    node.send_signal(signal.SIGSTOP)
    threading.Timer(19, node.send_signal, [signal.SIGCONT]).start()
    client.commit(commit)
for _ in range(36):
    time.sleep(0.5)
    client.commit(commit)

start = time.monotonic()
lost_at, back_at = start, start + 1.5
try:
    client.commit(commit)
except Error as error:
    took = time.monotonic() - start
    verdict(False, f"{type(error).__name__} after {took:.0f} s, in an outage of 1.5 s")
took = time.monotonic() - start
verdict(took < 12, f"it was saved after {took:.0f} s, in an outage of 1.5 s")
