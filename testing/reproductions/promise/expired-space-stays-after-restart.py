"""The space of keys that an `expire` removed should come back by itself, also if the node is
restarted just after it.

storage.md: "Deleted space comes back by itself", at the latest "30 s after a restart that no commit
follows". No fault and no setting. One commit expires four fifths of the keys of two shards. The
node is stopped with SIGTERM when it has begun to give the space back, and started again. It then
gets a put in every shard, and 45 s. With `control` it is not restarted.
"""

import base64
import os
import random
import sys
from contextlib import suppress

from rig import TMP, Json, lines, need, put, run, serve, stop, verdict, within

SHARDS, KEYS = 2, 32_000
store, pool = TMP / "store", base64.b64encode(os.urandom(3 << 20)).decode()


def tables() -> dict[str, int]:
    sizes = {}
    for table in (store / "tables").iterdir():
        with suppress(FileNotFoundError):
            sizes[table.name] = table.stat().st_size
    return sizes


def mib() -> int:
    return sum(tables().values()) >> 20


def message(n: int) -> Json:
    start = random.randrange(len(pool) - 12_000)
    return {"ops": [put(n % SHARDS, f"c/{n % 1001}/m/{n:08}", pool[start : start + 12_000])]}


run("apply", "--dir", store, "--shards", SHARDS, stdin=lines(map(message, range(KEYS))))
run("compact", "--dir", store)
before, names = mib(), tables().keys()
node, addr = serve(store)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines(
        [
            {
                "ops": [
                    {"op": "expire", "shard": shard, "keys": "c/*/m/", "before_seq": KEYS * 4 // 5}
                    for shard in range(SHARDS)
                ]
            }
        ]
    ),
)
need(within(20, lambda: tables().keys() - names, 0.001), "no shard was rewritten")
if sys.argv[1:] != ["control"]:
    stop(node)
    need(node.returncode == 0, "the node did not stop cleanly")
    node, addr = serve(store)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(shard, "later", "v")]} for shard in range(SHARDS)),
)
live = sum(len(it["value"]) for it in run("dump", "--addr", addr)[1:]) >> 20
need(live < before / 4, "the keys did not expire")
verdict(
    within(45, lambda: mib() < 1.5 * live, 0.5),
    f"tables had {before} MiB; {live} MiB of values are left, and the tables now have {mib()} MiB",
)
