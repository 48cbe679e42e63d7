"""A `mirror` of 7,000 conversations, named by UUIDs, must give a batch or an error within its client's
timeout of 3 s. With `control` it has 6,000.
"""

import os
import sys
import threading
import uuid

from pools import Pool

from rig import verdict_now
from shardroot import Client, Commit, Error

pool = Pool(partitions=1).form()
acme = Client(pool.at[1], timeout=3).group("acme")
lanes = [f"c/{uuid.uuid4()}" for _ in range(6000 if "control" in sys.argv else 7000)]
acme.commit(Commit().put(lanes[0], "m/1", "hi"))
ends = []


def mirror():
    try:
        next(it for it in acme.mirror(lanes=lanes) if it.caught_up)
        ends.append("caught up")
    except Error as error:
        ends.append(f"raised {type(error).__name__}")


try:
    followed = f"gives {len(next(acme.follow(lanes=lanes)).events)} events"
except Error as error:
    followed = f"raises {type(error).__name__}: {error}"
before = sum(os.times()[:2])
(thread := threading.Thread(target=mirror, daemon=True)).start()
thread.join(20)
spent = sum(os.times()[:2]) - before
verdict_now(
    ends,
    f"the mirror {ends[0] if ends else 'gave nothing in 20 s'}, and took {spent:.1f} s of a core; follow {followed}",
)
