"""Cancelling one commit of an `AsyncClient` must not fail the others.

A link carries 250 kB a second. A hundred tasks commit 4 kB each at once, and one of them is
cancelled after 50 ms. Meanwhile 200 tiny commits a second are made, for 5 s. With `control` none is
cancelled.
"""

import asyncio
import os
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from rig import TMP, need, serve, verdict
from shardroot import AsyncClient, Commit

RATE = 250_000
_, addr = serve(TMP / "store", "--shards", 8)
front = socket.create_server(("127.0.0.1", 0))
link, carried, free = threading.Lock(), 0, 0.0


def carry(source: socket.socket, sink: socket.socket, is_slow: bool) -> None:
    global carried, free
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 15):
            if is_slow:
                with link:
                    free = until = max(free, time.monotonic()) + len(data) / RATE
                    carried += len(data)
                time.sleep(max(0, until - time.monotonic()))
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def accept() -> None:
    while True:
        near, far = (
            front.accept()[0],
            socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))),
        )
        threading.Thread(target=carry, args=(near, far, True), daemon=True).start()
        threading.Thread(target=carry, args=(far, near, False), daemon=True).start()


async def main() -> Counter[str]:
    async with AsyncClient(f"127.0.0.1:{front.getsockname()[1]}", timeout=10) as client:
        await client.info()
        tasks = [
            asyncio.create_task(client.commit(Commit().put(0, f"k{n}", os.urandom(4000))))
            for n in range(100)
        ]
        await asyncio.sleep(0.05)
        if "control" not in sys.argv:
            need(tasks.pop(0).cancel(), "the commit was too quick")
        for n in range(1000):
            tasks.append(asyncio.create_task(client.commit(Commit().put(1, f"k{n}", "v"))))
            await asyncio.sleep(0.005)
        return Counter(
            type(it).__name__ for it in await asyncio.gather(*tasks, return_exceptions=True)
        )


threading.Thread(target=accept, daemon=True).start()
start, outcomes = time.monotonic(), asyncio.run(main())
verdict(
    set(outcomes) == {"Receipt"},
    f"{dict(outcomes)} after {time.monotonic() - start:.0f} s, with {carried / 1e6:.1f} MB sent; "
    f"the client's peak memory was {int(Path('/proc/self/status').read_text().split('VmHWM:')[1].split()[0]) >> 10} MiB",
)
