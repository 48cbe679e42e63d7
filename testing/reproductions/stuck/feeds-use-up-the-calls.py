"""A Python client's feeds should not stop its commits and reads, or else one feed too many should
fail.

A connection that comes while 2,048 others are open may have only 16 calls for as long as it lasts,
and a feed is a call that never ends. Here the crowd has left before the feeds begin. It needs the
Python client.
"""

import resource
import socket
import threading
import time
from contextlib import ExitStack

import shardroot
from rig import TMP, need, serve, verdict_now

most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
need(most >= 8192, "too few descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, most))
_, addr = serve(TMP / "store", "--shards", 32)
client = shardroot.Client(addr, timeout=5)
with ExitStack() as crowd:
    for _ in range(2100):
        crowd.enter_context(socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))))
    client.commit(shardroot.Commit().put(1, "k", "v"))
failed: list[Exception] = []


def follow(shard: int) -> None:
    try:
        for _ in client.watch(0, [shard]):
            pass
    except shardroot.Error as error:
        failed.append(error)


for shard in range(16):
    threading.Thread(target=follow, args=(shard,), daemon=True).start()
time.sleep(2)
try:
    outcome = f"saved at seq {client.commit(shardroot.Commit().put(1, 'k', 'w')).seq}"
except shardroot.Error as error:
    outcome = f"{type(error).__name__}: {error}"
verdict_now(
    outcome.startswith("saved"),
    f"with 16 idle feeds, of which {len(failed)} failed, a commit to an idle node is {outcome}",
)
