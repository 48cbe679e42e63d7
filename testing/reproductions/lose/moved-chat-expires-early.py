"""After a conversation is moved as docs/modelling.md says, Lanternpost should delete the message
that it is asked to, and expire none early.

The example works out a message's key from a `seq`, and `load` keeps keys but not `seq`s. Refusing
with an error counts as a fix. It needs the Python client, and takes the example from $LANTERNPOST
or examples/lanternpost.py.
"""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from rig import Cluster, call, cleanup, lines, need, put, run, verdict

example = Path(os.environ.get("LANTERNPOST", "examples/lanternpost.py")).resolve()
need(example.exists(), f"no {example}")
sys.path.insert(0, str(example.parent))
import shardroot
from lanternpost import Event, Lanternpost

AGE = 20
cluster = Cluster(partitions=2).form()
service = Lanternpost(cleanup.enter_context(shardroot.Client(cluster.addr)))
homes = {"ann": 0, "bob": 0}
service.home = homes.__getitem__  # the manual's "table of your own"
chat, texts = "ann+bob", lambda: sorted(event.text for event in service.history("ann", chat)[0])

# The destination is the older partition, so its `seq` is the higher.
run(
    "apply",
    "--addr",
    cluster.addr,
    "--partition",
    1,
    stdin=lines({"ops": [put(0, "other", str(n))]} for n in range(100)),
)
time.sleep(AGE + 3)
sent = time.monotonic()
for n in range(5):
    need(service.post(Event("send", chat, str(n), "ann", f"m{n}")), "not sent")
dump = call(
    "dump",
    "--addr",
    cluster.addr,
    "--partition",
    0,
    "--shard",
    service.shard(chat),
    "--prefix",
    f"c/{chat}/",
)
need(dump.returncode == 0, "dump failed")
run("load", "--addr", cluster.addr, "--partition", 1, stdin=dump.stdout)
homes.update(ann=1, bob=1)
need(len(texts()) == 5, "the messages were not moved")

deletes = True
with suppress(shardroot.Error, ValueError):
    service.post(Event("delete", chat, "1", "ann"))
    deletes = texts() == ["m0", "m2", "m3", "m4"]
before = texts()
with suppress(shardroot.Error, ValueError):
    service.expire(chat, AGE)
age = time.monotonic() - sent
need(age < AGE, "the machine was too slow")
verdict(
    deletes and texts() == before,
    f"after deleting m1 the chat has {before}; after expiring what is {AGE} s old, when none is over {age:.1f} s, it has {texts()}",
)
