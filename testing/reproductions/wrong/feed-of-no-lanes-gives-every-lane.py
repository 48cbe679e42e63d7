"""A feed that is given a list of lanes shows no other lane (P41, docs/building/feeds.md).

So an empty list gives nothing, or is refused. With `control` the list has one other lane.
"""

import sys
import time

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, GroupChange, Invalid

pool = Pool().form()
lanes, seen = ["c/general"] if "control" in sys.argv else [], []
with Client(pool.at[1]) as client:
    acme, until = client.group("acme"), None
    try:
        for batch in acme.follow(None, lanes=lanes):
            if until is None:
                acme.commit(Commit().append("c/private", "m/", "secret"))
                until = time.monotonic() + 3
            seen += [lane for e in batch.events if isinstance(e, GroupChange) for lane, _ in e.ops]
            if seen or time.monotonic() > until:
                break
    except (Invalid, ValueError) as error:
        verdict(not lanes, f"refused: {error}")
verdict(not seen, f"a feed of the lanes {lanes} gave {seen}")
