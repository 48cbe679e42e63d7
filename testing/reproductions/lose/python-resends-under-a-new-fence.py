"""A cancelled Python commit with its caller's identity should never apply behind a later one.

A node restarts. Its last answer to `Locate` is slow, and arrives after another task has asked the
new node. The commit goes by the old answer, and is cancelled. The next commit sends it again in the
background, and the network delays that copy. The proxy only delays: it changes and drops nothing.
With `control` there is no other task.
"""

import asyncio
import sys
import threading
import time

from rig import TMP, free_addrs, kill, need, serve, verdict
from shardroot import AsyncClient, Client, Commit, Identity

from harness.proxy import Proxy, delay, dial

[ADDR] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=ADDR)


first_replies, node_is_up, late = (threading.Event() for _ in range(3))
delayed, buffered = [], delay(0)


def up(link, chunks):
    is_held = False
    for data in buffered(link, chunks):
        if is_held:
            time.sleep(0.2)
        elif b"the old value" in data and len(proxy.links) > 2:
            is_held = True
            delayed.append(data)
            late.wait()
        yield data
    time.sleep(0.2)


def down(link, chunks):
    for data in buffered(link, chunks):
        if link.number == 0:
            first_replies.wait()
        yield data
    time.sleep(0.2)


proxy = Proxy(lambda _: node_is_up.wait() and dial(ADDR), up, down, no_delay=True)


async def main():
    async def until(seconds):
        await asyncio.sleep(began + seconds - time.monotonic())

    def restart():
        kill(node)
        serve(TMP / "store", listen=ADDR)

    first_replies.set(), node_is_up.set()
    async with AsyncClient(proxy.addr) as client:
        await client.info()
        began = time.monotonic()
        first_replies.clear(), node_is_up.clear()
        await until(2.05)
        other = asyncio.create_task(
            asyncio.sleep(0) if "control" in sys.argv else client.get(0, "x")
        )
        await until(2.75)
        old = asyncio.create_task(
            client.commit(Commit().put(0, "k", "the old value"), Identity("me", 1))
        )
        await until(2.9)
        restarted = asyncio.create_task(asyncio.to_thread(restart))
        await until(3.4)
        first_replies.set()
        await until(3.6)
        need(old.cancel(), "the first commit had ended")
        await restarted
        node_is_up.set()
        await other
        receipt = await client.commit(Commit().put(0, "k", "the new value"))
        print(f"the later commit was saved as {receipt.seq}; {len(delayed)} copies are delayed")
        late.set()
        await asyncio.sleep(1.5)


asyncio.run(main())
with Client(ADDR) as client:
    found = client.get(0, "k")
verdict(
    found.value == b"the new value", f"the key holds {found.value.decode()}, of seq {found.version}"
)
