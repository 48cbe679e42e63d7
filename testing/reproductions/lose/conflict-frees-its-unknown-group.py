"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

Two tasks commit together, and a relay loses their call until both end as `Unknown`. The second
finds out about its own, which is a conflict. The node is restarted, a later commit is saved, and
the first then finds out. With `control` the second does not find out.
"""

import asyncio
import socket
import sys
import threading
from contextlib import suppress

from rig import TMP, free_addrs, kill, need, serve, verdict
from shardroot import AsyncClient, Commit, Conflict, Refused, Unknown

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
front = socket.create_server(("127.0.0.1", 0))
mended = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while (data := source.recv(65536)) and (mended.is_set() or b"EARLIER" not in data):
            sink.sendall(data)
    for end in source, sink:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay() -> None:
    while True:
        near, _ = front.accept()
        try:
            far = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


async def main() -> tuple[str, str]:
    async with AsyncClient(f"127.0.0.1:{front.getsockname()[1]}", timeout=3) as client:
        first, second = Commit().put(0, "k", "EARLIER"), Commit().if_present(1, "j").put(1, "j", "")
        errors = await asyncio.gather(*map(client.commit, (first, second)), return_exceptions=True)
        need(all(isinstance(it, Unknown) for it in errors), "the commits got through")
        mended.set()
        if "control" not in sys.argv:
            with suppress(Conflict, Refused):
                await client.commit(second, errors[1].identity)
        kill(node)
        serve(TMP / "store", listen=addr)
        await client.commit(Commit().put(0, "k", "later"))
        try:
            answer = f"a receipt with seq {(await client.commit(first, errors[0].identity)).seq}"
        except Refused as error:
            answer = f"Refused({error.cause})"
        return answer, (await client.get(0, "k")).value.decode()


threading.Thread(target=relay, daemon=True).start()
answer, value = asyncio.run(main())
verdict(value == "later", f"finding out gave {answer}, and the key holds {value!r}")
