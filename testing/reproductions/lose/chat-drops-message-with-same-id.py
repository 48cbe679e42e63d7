"""A message for which the example's `send` returned True should reach the chat's other members.

Two users of different partitions number their messages alike. With `control` their ids differ.
"""

import sys

from pools import Pool

from rig import verdict, within

sys.path.insert(0, "examples")
from lanternpost import Lanternpost, Message
from shardroot import Client

pool = Pool().form()
service, users = Lanternpost(Client(pool.at[1])), [pool.group_in(0), pool.group_in(1)]
chat, ids = "+".join(users), zip(users, "01" if "control" in sys.argv else "00", strict=True)
posted = sorted(user for user, id in ids if service.send(Message(chat, user, id, "hi")))


def shown():
    return [sorted(it.author for it in service.history(user, chat)[0]) for user in users]


verdict(within(15, lambda: shown() == [posted] * 2), f"{posted} sent, and they see {shown()}")
