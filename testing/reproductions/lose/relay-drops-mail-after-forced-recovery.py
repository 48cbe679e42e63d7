"""A message that is saved after a forced recovery should reach the other partition, whose mark is
above the `seq` that the sender went back to.
"""

import sys

from pools import Pool

from rig import call, need, verdict, within

sys.path.insert(0, "examples")
from lanternpost import Lanternpost, Message
from shardroot import Client

pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(0), pool.group_in(1)
chat = f"{sender}+{receiver}"
with Client(pool.at[1]) as client:
    survivor = (pool.addrs.index(client.info().leader) + 1) % 3
    need(within(30, lambda: call("cluster", "status", "--check", *pool.at).returncode == 0), "ill")
    pool.kill(survivor)
    service = Lanternpost(client)
    for n in range(20):
        service.send(Message(chat, sender, str(n), "before"))
    need(within(15, lambda: service.unread(receiver, chat) == 20), "they did not arrive")

pool.kill(*{0, 1, 2} - {survivor})
pool.start(survivor)
force = ("force-recover", "--partition", 0, "--addr", pool.addrs[survivor], "--accept-data-loss")
need(within(40, lambda: call("cluster", *force).returncode == 0, 1), "no recovery")

service = Lanternpost(Client(pool.addrs[survivor]))
need(service.send(Message(chat, sender, "new", "after")), "not saved")
arrived = within(15, lambda: service.history(receiver, chat)[0][0].text == "after")
verdict(arrived, f"the new message {'arrived' if arrived else 'never arrived'}")
