"""An identity's `home` names the store that can judge it, and any other answers *unknown*.

A group's saved commit is looked up in another cluster. With `control`, by a new client of its own.
"""

import sys

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Error, Refused

own, other = Pool().form(), Pool(name="other").form()
acme, commit = Client(own.at[1]).group("acme"), Commit().add("bob", "unread", 1)
identity = acme.identity("api-7", 12)
receipt = acme.commit(commit, identity)
try:
    asked = own if "control" in sys.argv else other
    answer = Client(asked.at[1]).group("acme").commit(commit, identity)
except Error as error:
    answer = error
verdict(not isinstance(answer, Refused), f"it was saved as seq {receipt.seq}, and got {answer!r}")
