"""The example must deliver each saved message, also after its groups were moved to another cluster
with `dump` and `load`.
"""

import sys

from pools import Pool

from rig import call, need, run, verdict, within

sys.path.insert(0, "examples")
from lanternpost import Lanternpost, Message
from shardroot import Client


def deliver(pool, stem, count):
    service = Lanternpost(Client(pool.at[1]))
    for n in range(count):
        need(service.send(Message("ada+max", "ada", f"{stem}{n}", stem)), "a message was not saved")

    def arrived():
        return sum(it.text == stem for it in service.history("max", "ada+max", limit=100)[0])

    within(15, lambda: arrived() >= count)
    return arrived()


old, new = Pool(name="old").form(), Pool(name="new").form()
need(deliver(old, "old", 50) == 50, "messages did not arrive before the move")
for group in "ada", "max":
    run("load", *new.at, "--group", group, stdin=call("dump", *old.at, "--group", group).stdout)
got = deliver(new, "new", 10)
verdict(got == 10, f"of 10 messages that were saved after the move, {got} arrived")
