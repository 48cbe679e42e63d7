"""guarantees.md: after *unknown*, "retry under the same identity". That must end on a quiet store.

A bare identity's `add` fails in a group of three replicas, and its caller retries. The answer must
then outlast a kill of all nodes, and a move. With `control` another caller commits in between.
"""

import sys

from pools import Pool

from rig import verdict
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

pool = Pool(replicas=3).form()
name = pool.group_in(1)
group = Client(pool.at[1]).group(name)


def outcome() -> object:
    try:
        return group.commit(Commit().add("", "n", 1), Identity("api-7", 1))
    except (Conflict, Refused, Unknown) as error:
        return error


group.commit(Commit().put("", "n", "x"))
told = outcome()
if "control" in sys.argv:
    group.commit(Commit().put("", "other", "v"))
for _ in range(50):
    if isinstance(told, Unknown):
        told = outcome()
pool.kill(*pool.nodes(1))
pool.start(*pool.nodes(1))
group.get("", "n")
pool.move(name, 0)
group.commit(Commit().put("", "n", "0"))
again = outcome()
verdict(
    isinstance(told, Conflict) and isinstance(again, (Conflict, Refused)),
    f"the retries ended with {told!r}, and a later one gave {again!r}",
)
