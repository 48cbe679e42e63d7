"""A message that is saved after a forced recovery should reach the other partition, if the operator
did all that docs/operations.md lists.

The recovery gives old `seq`s to new commits, so Lanternpost's inbox mark hides the new outbox
entries, and the relay deletes them. A relay that fails and keeps them counts as a fix. It needs the
Python client, and takes the example from $LANTERNPOST or examples/lanternpost.py.
"""

import os
import sys
from pathlib import Path

from rig import Cluster, call, cleanup, need, run, verdict, within

example = Path(os.environ.get("LANTERNPOST", "examples/lanternpost.py")).resolve()
need(example.exists(), f"no {example}")
sys.path.insert(0, str(example.parent))
import shardroot
from lanternpost import Event, Lanternpost

cluster = Cluster(partitions=2).form()
survivor = (cluster.leader() + 1) % 3
with shardroot.Client(cluster.addr) as client:
    service = Lanternpost(client)
    sender, receiver = sorted(("ada", "max"), key=service.home)
    need((service.home(sender), service.home(receiver)) == (0, 1), "ada and max share a partition")
    cluster.kill(survivor)
    for n in range(20):
        service.post(Event("send", "ada+max", str(n), sender, "before"))
    service.relay(0, 1)

for n in {0, 1, 2} - {survivor}:
    cluster.kill(n)
cluster.start(survivor)
force = (
    "cluster",
    "force-recover",
    "--partition",
    0,
    "--addr",
    cluster.addrs[survivor],
    "--accept-data-loss",
)
need(within(40, lambda: call(*force).returncode == 0, 1), "no recovery")

service = Lanternpost(cleanup.enter_context(shardroot.Client(cluster.addrs[survivor])))
need(service.post(Event("send", "ada+max", "new", sender, "after")), "not saved")
try:
    service.relay(0, 1)
except (shardroot.Error, ValueError, RuntimeError) as error:
    verdict(True, f"the relay refuses: {error}")
arrived = "after" in [event.text for event in service.history(receiver, "ada+max", limit=100)[0]]
waiting = len(run("dump", "--addr", cluster.addrs[survivor], "--prefix", "outbox/")) - 1
verdict(
    arrived,
    f"the new message {'arrived' if arrived else 'never arrived'}, and the outbox has {waiting} entries",
)
