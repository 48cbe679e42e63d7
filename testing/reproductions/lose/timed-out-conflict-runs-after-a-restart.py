"""A commit that was called a conflict never runs.

A bare identity's commit times out, and the identity in `Unknown` gets a conflict. The node restarts,
and the bare identity is replayed. With `control` there is no restart.
"""

import signal
import sys
import time

from rig import TMP, kill, need, serve, verdict
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

node, addr = serve(TMP / "store")
client = Client(addr, timeout=3)


def outcome(commit: Commit, identity: Identity) -> object:
    try:
        return client.commit(commit, identity)
    except (Conflict, Refused, Unknown) as error:
        return error


commit, recorded = Commit().add(1, "n", 1).put(1, "k", "earlier"), Identity("api-7", 1)
client.commit(Commit().put(1, "n", "x"))
node.send_signal(signal.SIGSTOP)
time.sleep(0.3)
told = outcome(commit, recorded)
node.send_signal(signal.SIGCONT)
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
