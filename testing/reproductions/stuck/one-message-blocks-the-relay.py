"""Lanternpost's relay should get past an event that the sender's partition accepted and the
receiver's cannot take. Otherwise one user's message stops all later mail between the two partitions
for good.

Here a recipient's name is long enough that `unread/USER/CHAT`, which only the receiver writes,
passes the key limit. It needs the Python client, and takes the example from $LANTERNPOST or
examples/lanternpost.py.
"""

import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from rig import TMP, Cluster, cleanup, kill, need, verdict, within

example = Path(os.environ.get("LANTERNPOST", "examples/lanternpost.py")).resolve()
need(example.exists(), f"no {example}")
sys.path.insert(0, str(example.parent))
import shardroot
from lanternpost import Event, Lanternpost

cluster = Cluster(partitions=2).form()
service = Lanternpost(cleanup.enter_context(shardroot.Client(cluster.addr)))
need(service.home("ada") != service.home("max"), "ada and max share a partition")
names = (f"{'x' * 2100}{n}" for n in range(100))
stranger = next(name for name in names if service.home(name) == service.home("max"))
with suppress(shardroot.Error, ValueError):  # turning it down here would be a fix
    service.post(Event("send", f"ada+{stranger}", "1", "ada", "hello"))
service.post(Event("send", "ada+max", "1", "ada", "Lunch?"))

with (TMP / "relay.log").open("wb") as log:
    relay = subprocess.Popen(
        [sys.executable, "-B", example, "relay", "--addr", cluster.addr], stderr=log
    )
cleanup.callback(kill, relay)
arrived = within(15, lambda: service.history("max", "ada+max")[0], 0.2)
said = (TMP / "relay.log").read_text().splitlines()
verdict(
    arrived,
    f"ada's next message {'reached' if arrived else 'never reached'} max; "
    f"the relay logged {len(said)} errors: {said[-1:]}",
)
