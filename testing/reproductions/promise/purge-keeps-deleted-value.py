"""When `compact --purge` exits with 0, no file should have a value that was deleted before it,
whatever is committed meanwhile.
"""

import base64
import os
import random
import subprocess
import time
from contextlib import suppress

from rig import TMP, Json, lines, need, next_line, put, run, serve, spawn, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 1, "--memory", "64MiB", "--history", "16MiB")
client = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
pool = base64.b64encode(os.urandom(3 << 20)).decode()


def tables():
    return set(os.listdir(store / "tables"))


def commit(ops: list[Json]) -> None:
    client.stdin.write(lines([{"ops": ops}]).encode())
    client.stdin.flush()
    need("seq" in (next_line(client) or {}), "a commit failed")


def traffic() -> list[Json]:
    """Other conversations' messages: 9 MB, which is enough for a flush."""
    starts = [random.randrange(len(pool) - 45_000) for _ in range(200)]
    return [put(0, f"c/{random.randrange(10**6):06}/m/1", pool[at : at + 45_000]) for at in starts]


def holders(text: str) -> list[str]:
    found = []
    for path in store.rglob("*"):
        with suppress(OSError):
            found += [str(path.relative_to(store))] * (text.encode() in path.read_bytes())
    return found


for _ in range(40):
    commit(traffic())
for attempt in range(1, 5):
    secret = base64.b64encode(os.urandom(24)).decode()
    commit([put(0, "c/zed/m/1", secret), *traffic()])
    run("compact", "--addr", addr)
    commit(traffic())
    time.sleep(2)
    need(holders(secret), "the value cannot be found in the files")

    commit([{"op": "delete", "shard": 0, "key": "c/zed/m/1"}])
    before = tables()
    purge = spawn("compact", "--addr", addr, "--purge", stdout=subprocess.PIPE)
    need(
        within(30, lambda: len(tables() - before) > 1 or purge.poll() is not None, 0.002),
        "the purge did not start",
    )
    # While the purge runs, the rest of that conversation is deleted too, and other messages keep coming.
    commit([{"op": "delete_range", "shard": 0, "start": "c/zed/", "end": "c/zed0"}, *traffic()])
    if purge.wait(120) == 0 and (left := holders(secret)):
        verdict(
            False,
            f"attempt {attempt}: the purge exited with 0, and the value deleted before it is still in {left}",
        )
verdict(True, "no purge that exited with 0 left its value behind")
