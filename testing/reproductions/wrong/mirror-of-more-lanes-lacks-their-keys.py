"""A user joins a second chat, so a service resumes its `mirror` from its cursor with one more lane.
Once that is `caught_up`, the copy must have both lanes, unless the cursor is refused. With `control`
the first mirror had both lanes too.
"""

import sys

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Invalid

pool = Pool(partitions=1).form()
acme, copy, both = Client(pool.at[1]).group("acme"), {}, ["c/1", "c/2"]
acme.commit(Commit().put("c/1", "m/1", "one").put("c/2", "m/1", "two"))


def catch_up(cursor, lanes):
    """The manual's loop."""
    global copy
    for batch in acme.mirror(cursor, lanes=lanes):
        for it in batch.updates:
            if it.key is None:
                copy = {at: held for at, held in copy.items() if not it.covers(*at, held[1])}
            elif it.value is None:
                copy.pop((it.group, it.lane, it.key), None)
            else:
                copy[it.group, it.lane, it.key] = it.value, it.version
        if batch.caught_up:
            return batch.cursor


cursor = catch_up(None, both if "control" in sys.argv else both[:1])
acme.commit(Commit().put("c/2", "m/2", "three"))
try:
    catch_up(cursor, both)
except Invalid as error:
    verdict(True, f"the cursor is refused: {error}")
values = sorted(value.decode() for value, _ in copy.values())
verdict(
    values == ["one", "three", "two"], f"the store has 3 keys, and the caught-up copy has {values}"
)
