"""The example must deliver each saved message, also after its groups were moved to another cluster
with `dump` and `load`. No dump has a letter that still waits, so `dump` must refuse.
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
old.move("ada", 0)
old.move("max", 1)
old.kill(1)
need(Lanternpost(Client(old.at[1])).send(Message("ada+max", "ada", "w", "waits")), "not saved")


def refuses():
    dump = call("dump", *old.at, "--group", "ada")
    return dump.returncode != 0 and "letters on their way" in dump.stderr


refused = refuses()
old.start(1)
need(within(30, lambda: not refuses()), "the letter still waits")
for group in "ada", "max":
    run("load", *new.at, "--group", group, stdin=call("dump", *old.at, "--group", group).stdout)
deliver(new, "new", 10)
got = Lanternpost(Client(new.at[1])).unread("max", "ada+max")
verdict(refused and got == 61, f"of 61 messages {got} arrived, and the dump refused: {refused}")
