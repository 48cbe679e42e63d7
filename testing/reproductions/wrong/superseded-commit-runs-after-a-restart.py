"""A commit that was refused as superseded never runs, once a later record has noted the number.

A name uses number 2 with `born`, as it must for a condition. Its bare number 1 is then not saved.
Other commits are saved, and the node restarts. Number 1 must be refused.
With `control` there is no restart. With `saved` number 2's condition holds.
"""

import sys

from pools import Pool

from rig import need, verdict
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

pool = Pool(partitions=1).form()
acme = Client(pool.at[1]).group("acme")
put = Commit().put("", "k", "v")


def outcome(commit: Commit, identity: Identity) -> str:
    try:
        acme.commit(commit, identity)
    except (Conflict, Refused, Unknown) as error:
        return type(error).__name__
    return "saved"


acme.commit(put)
guarded = Commit().if_absent("", "none" if "saved" in sys.argv else "k").put("", "k", "w")
outcome(guarded, acme.identity("api", 2))
need(outcome(put, Identity("api", 1)) in ("Refused", "Unknown"), "number 1 was saved")
for _ in range(100):
    acme.commit(put)
if "control" not in sys.argv:
    pool.kill(0)
    pool.start(0)
again = outcome(put, Identity("api", 1))
verdict(again == "Refused", f"the repeat of the refused commit is {again}")
