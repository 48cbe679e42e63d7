"""clients.md: `home` names the store that can judge it, "and any other store answers unknown".

A commit is saved under a bare identity. Its retry is unknown, since the pool is down. The identity in
`Unknown` is then looked up in another pool. With `control`, `identity()` made the first identity.
"""

import sys

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Identity, Refused, Unknown

own, other = (Pool(partitions=1, name=name).form() for name in "ab")
acme, commit = Client(own.at[1]).group("acme"), Commit().add("", "n", 1)
identity = acme.identity("api-7", 1) if "control" in sys.argv else Identity("api-7", 1)
acme.commit(commit, identity)
own.kill(0)
try:
    Client(own.at[1], timeout=1).group("acme").commit(commit, identity)
except Unknown as error:
    identity = error.identity
try:
    told = Client(other.at[1]).group("acme").commit(commit, identity)
except (Refused, Unknown) as error:
    told = error
verdict(isinstance(told, Unknown), f"the commit was saved, and the other pool gave {told!r}")
