"""A commit that is in flight when its Python client is closed should end with a receipt or as
`Unknown`, with its identity. Any other error says that it was not saved, or nothing at all. It
needs the Python client.
"""

import asyncio
import threading
import time

from rig import TMP, run, serve, verdict
from shardroot import AsyncClient, Client, Commit, Receipt, Unknown

_, addr = serve(TMP / "store", "--shards", 8, "--fsync-delay", "400ms")
run("put", "--addr", addr, "--shard", 1, "k", "v")


def blocking() -> object:
    client = Client(addr)
    client.info()
    threading.Timer(0.15, client.close).start()
    try:
        return client.commit(Commit().put(1, "blocking", "v"))
    except Exception as error:
        return error


async def with_asyncio() -> object:
    async with AsyncClient(addr) as client:
        await client.info()
        task = asyncio.create_task(client.commit(Commit().put(1, "asyncio", "v")))
        await asyncio.sleep(0.15)
    return (await asyncio.gather(task, return_exceptions=True))[0]


ends = {"blocking": blocking(), "asyncio": asyncio.run(with_asyncio())}
time.sleep(2)
saved = [key for key in ends if run("get", "--addr", addr, "--shard", 1, key)[0]["value"]]
verdict(
    all(isinstance(ends[key], Receipt | Unknown) for key in saved),
    f"saved: {saved}; their callers got {ends}",
)
