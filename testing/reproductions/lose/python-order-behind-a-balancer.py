"""A commit that was cancelled must never apply after a later one of the same Python client, also
behind a balancer.

Two partitions of one node each are behind a round-robin TCP balancer. Its first connection stalls
with a commit on it, and delivers that later. With `control` the balancer has only partition 0's
node behind it.
"""

import asyncio
import json
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, call, free_addrs, need, run, spawn, verdict, within
from shardroot import AsyncClient, Commit, Identity

addrs = free_addrs(2)
for n, addr in enumerate(addrs):
    spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr)
(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
    + "".join(f'[[partition]]\nnodes = ["{it}"]\n' for it in addrs)
)
run("cluster", "init", TMP / "t.toml")
need(
    within(30, lambda: call("cluster", "status", "--addr", addrs[0], "--check").returncode == 0),
    "no cluster",
)

front = socket.create_server(("127.0.0.1", 0))
backs = addrs[:1] if "control" in sys.argv else addrs
flows = threading.Event()


def carry(source: socket.socket, sink: socket.socket, stalls: bool) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            if stalls and b"EARLIER" in data:
                flows.wait()
                sink.sendall(data)
                time.sleep(0.5)  # the packets behind it come a little later
            else:
                sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def balance() -> None:
    for count in range(10**6):
        near, _ = front.accept()
        host, port = backs[count % len(backs)].split(":")
        far = socket.create_connection((host, int(port)))
        threading.Thread(target=carry, args=(near, far, count == 0), daemon=True).start()
        threading.Thread(target=carry, args=(far, near, False), daemon=True).start()


threading.Thread(target=balance, daemon=True).start()


async def main() -> None:
    async with AsyncClient(f"127.0.0.1:{front.getsockname()[1]}", partition=0) as client:
        await client.info()
        with suppress(TimeoutError):
            await asyncio.wait_for(
                client.commit(Commit().put(0, "k", "EARLIER"), Identity("app", 1)), 0.3
            )
            need(False, "the first commit was not held up")
        receipt = await client.commit(Commit().put(0, "k", "later"))
        flows.set()
        await asyncio.sleep(1)
        global found, figure
        found = await client.get(0, "k")
        figure = f"the later commit got seq {receipt.seq}, and the key holds {found}"


asyncio.run(main())
verdict(found.value == b"later", figure)
