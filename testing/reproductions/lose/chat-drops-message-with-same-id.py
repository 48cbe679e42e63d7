"""A message for which the example's `post` returned True should reach the chat's other members.

Ada and Max live in different partitions. Each sends the chat's next message before the relay has
run, and numbers it as the tour does. Run it in the checkout, with the Python client. With `control`
their ids differ.
"""

import os
import sys

from rig import Cluster, cleanup, need, verdict

sys.path.insert(0, os.path.abspath("examples"))
from lanternpost import Event, Lanternpost
from shardroot import Client, Scan

cluster = Cluster(partitions=2).form()
service = Lanternpost(cleanup.enter_context(Client(cluster.addr)))
need(service.home("ada") != service.home("max"), "they live in one partition")
ids = {"ada": "0", "max": "1" if sys.argv[1:] == ["control"] else "0"}
posted = [
    user
    for user, number in ids.items()
    if service.post(Event("send", "ada+max", number, user, f"from {user}"))
]
service.relay(0, 1)
service.relay(1, 0)
waiting = sum(
    len(
        service.partitions[1 - to]
        .scan(Scan.prefix(service.shard(f"outbox/{to}/"), "outbox/"))
        .entries
    )
    for to in (0, 1)
)
shown = {
    user: sorted(event.author for event in service.history(user, "ada+max")[0]) for user in ids
}
verdict(
    all(authors == posted for authors in shown.values()),
    f"`post` returned True for {posted}; with {waiting} events left in the outboxes, each sees messages by {shown}",
)
