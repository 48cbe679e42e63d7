"""Bug 1037: "a commit that was called a conflict or refused never runs".

A bare identity's `add` fails, which is unknown. The identity in `Unknown` then "gets the verdict at
once": a conflict. The node restarts, another caller writes both keys, and the first caller replays the
identity that it recorded. With `refused` it is bug 1051's case. With `control` there is no restart.
"""

import sys

from rig import TMP, kill, need, serve, verdict
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

node, addr = serve(TMP / "store")
client = Client(addr)


def outcome(commit: Commit, identity: Identity) -> object:
    try:
        return client.commit(commit, identity)
    except (Conflict, Refused, Unknown) as error:
        return error


commit, recorded = Commit().add(1, "n", 1).put(1, "k", "earlier"), Identity("api-7", 1)
client.commit(Commit().put(1, "n", "x"))
if "refused" in sys.argv:
    outcome(Commit().if_absent(1, "n").put(1, "n", "y"), client.identity("api-7", 2))
told = outcome(commit, recorded)
if isinstance(told, Unknown):
    told = outcome(commit, told.identity)
need(isinstance(told, Exception), "it was saved")
if "control" not in sys.argv:
    kill(node)
    node, addr = serve(TMP / "store")
client = Client(addr)
client.commit(Commit().put(1, "n", "0").put(1, "k", "later"))
outcome(commit, recorded)
value = client.get(1, "k").value
verdict(
    isinstance(told, Unknown) or value == b"later",
    f"the commit was told {type(told).__name__}, and the key holds {value!r}",
)
