"""A Python feed must not stay on one dead connection while new ones work.

A relay stands before a healthy node. The connection on which the feed opens dies in silence as its
request goes out, as when a NAT or a balancer loses it. Every other connection works. With
`handshake` it is dead from the start, as one that a balancer gives to a hung machine. With
`control` none dies.
"""

import sys
import time

from rig import TMP, serve, verdict
from shardroot import Client, Commit, Unavailable

from harness.proxy import Proxy, tell_nobody

_, addr = serve(TMP / "store", "--shards", 8)
doomed, dead = None, set()
EARLY = "handshake" in sys.argv


def carry(link, chunks):
    """The doomed one carries both ways until the feed's request, and then nothing."""
    if link.number != doomed:
        yield from chunks
        return
    link.ending = tell_nobody
    for data in chunks:
        if EARLY or link in dead or b"Store/Watch" in data:
            break
        yield data
    dead.add(link)


proxy = Proxy(addr, carry, carry)
client = Client(proxy.addr)
client.commit(Commit().put(0, "k", "v"))
before = len(proxy.links)
doomed = None if "control" in sys.argv else before
start = time.monotonic()
try:
    next(client.watch(0))
    answer = "opened"
except Unavailable:
    answer = "raised Unavailable"
took = time.monotonic() - start
verdict(
    answer == "opened" and took < 15,
    f"the feed {answer} after {took:.1f} s, and the client made {len(proxy.links) - before} connections",
)
