"""Bug 1115: "a commit that was called a conflict or refused never runs".

In a pool, a bare identity's `add` fails, which is unknown. The caller keeps asking under the newest
identity in `Unknown`, once while the node is down. After another restart it replays the identity
that it recorded. With `control` it does not ask while the node is down.
"""

import sys
import time

from pools import Pool

from rig import need, verdict
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

pool = Pool().form()
group = Client(pool.at[1], timeout=4).group(pool.group_in(1))
commit, recorded = Commit().add("", "n", 1).put("", "k", "earlier"), Identity("api-7", 1)


def outcome(identity: Identity) -> object:
    try:
        return group.commit(commit, identity)
    except (Conflict, Refused, Unknown) as error:
        return error


group.commit(Commit().put("", "n", "x"))
told = outcome(recorded)
need(isinstance(told, Unknown), "the first attempt was not unknown")
pool.kill(1)
if "control" not in sys.argv:
    time.sleep(0.5)
    told = outcome(told.identity)
pool.start(1)
told = outcome(told.identity)
pool.kill(1)
pool.start(1)
group.commit(Commit().put("", "n", "0").put("", "k", "later"))
outcome(recorded)
value = group.get("", "k").value
verdict(
    isinstance(told, Unknown) or value == b"later",
    f"the commit was told {type(told).__name__}, and the key holds {value!r}",
)
