"""After a workspace has moved to an older partition, Lanternpost should delete the message that it
is asked to, and expire none early.
"""

import sys
import time

from pools import Pool

from rig import need, verdict

sys.path.insert(0, "examples")
from lanternpost import Lanternpost, Message
from shardroot import Client, Commit

AGE = 20
pool = Pool().form()
service, group = Lanternpost(Client(pool.at[1])), pool.group_in(0)
ann, chat, other = f"ann@{group}", f"ann@{group}+bob@{group}", service.home(pool.group_in(1))
for n in range(100):
    other.commit(Commit().put("", "other", str(n)))
time.sleep(AGE + 3)
sent = time.monotonic()
for n in range(5):
    need(service.send(Message(chat, ann, str(n), f"m{n}")), "not sent")
pool.move(group, 1)
service.edit(Message(chat, ann, "1"))
service.expire(chat, AGE)
need(time.monotonic() - sent < AGE, "the machine was too slow")
texts = sorted(it.text for it in service.history(ann, chat)[0])
verdict(texts == ["m0", "m2", "m3", "m4"], f"after deleting m1 and expiring, the chat has {texts}")
