"""A cancelled Python commit with its caller's identity should never apply behind a later one.

A node restarts. Its last answer to `Locate` is slow, and arrives after another task has asked the
new node. The commit goes by the old answer, and is cancelled. The next commit sends it again in the
background, and the network delays that copy. The proxy only delays: it changes and drops nothing.
With `control` there is no other task.
"""

import asyncio
import sys
import time
from contextlib import suppress

from rig import TMP, free_addrs, kill, need, serve, verdict
from shardroot import AsyncClient, Client, Commit, Identity

[ADDR] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=ADDR)


async def main():
    first_replies, node_is_up, late = (asyncio.Event() for _ in range(3))
    connections, delayed = [], []

    async def pipe(reader, writer, wait):
        queue = asyncio.Queue()

        async def take():
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    queue.put_nowait(data)
            queue.put_nowait(b"")

        async def give():
            while data := await queue.get():
                await wait(data)
                writer.write(data)
            await asyncio.sleep(0.2)
            writer.close()

        await asyncio.gather(take(), give())

    async def forward(reader, writer):
        connections.append(asyncio.current_task())
        is_first = len(connections) == 1
        await node_is_up.wait()
        back, forth = await asyncio.open_connection(*ADDR.split(":"))
        is_held = False

        async def up(data):
            nonlocal is_held
            if is_held:
                await asyncio.sleep(0.2)
            elif b"the old value" in data and len(connections) > 2:
                is_held = True
                delayed.append(data)
                await late.wait()

        async def down(_):
            if is_first:
                await first_replies.wait()

        await asyncio.gather(pipe(reader, forth, up), pipe(back, writer, down))

    async def until(seconds):
        await asyncio.sleep(began + seconds - time.monotonic())

    def restart():
        kill(node)
        serve(TMP / "store", listen=ADDR)

    proxy = await asyncio.start_server(forward, "127.0.0.1", 0)
    first_replies.set(), node_is_up.set()
    async with AsyncClient(f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}") as client:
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
    for task in connections:
        task.cancel()


asyncio.run(main())
with Client(ADDR) as client:
    found = client.get(0, "k")
verdict(
    found.value == b"the new value", f"the key holds {found.value.decode()}, of seq {found.version}"
)
