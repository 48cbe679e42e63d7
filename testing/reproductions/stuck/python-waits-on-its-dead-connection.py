"""A Python commit must be saved when its node is back well within the timeout.

The client's connection dies in silence, as when an address moves to another machine. For 18 s new
connections are closed at once, and then they work. The timeout is the default 30 s. With `control`
the old connection is closed too.
"""

import sys
import time
from itertools import takewhile

from rig import TMP, serve, verdict
from shardroot import Client, Commit, Error

from harness.proxy import Proxy, dial, hang_up, tell_nobody

OUTAGE = 18
_, addr = serve(TMP / "store", "--shards", 8)
dead, back_at = set(), 0.0


def reach(link):
    if link.opened < back_at:
        raise ConnectionRefusedError
    return dial(addr)


def carry(link, chunks):
    return takewhile(lambda _: link not in dead, chunks)


proxy = Proxy(reach, carry, carry, ending=tell_nobody)
client = Client(proxy.addr)
client.commit(Commit())
time.sleep(1.5)
start = time.monotonic()
back_at = start + OUTAGE
dead.update(proxy.links)
for link in dead if "control" in sys.argv else ():
    hang_up(link.caller, link.callee)
try:
    client.commit(Commit().put(0, "k", "v"))
    answer = "saved"
except Error as error:
    answer = type(error).__name__
verdict(
    answer == "saved",
    f"the node was back after {OUTAGE} s; the commit ended as {answer} after "
    f"{time.monotonic() - start:.1f} s",
)
