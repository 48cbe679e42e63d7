"""After `Unknown`, `commit(commit, error.identity)` "on any client" finds out what happened, and
`Refused` "will never apply" (P333, P15). A commit to plain partition 1 is saved, and its answer is
lost. It is then looked up on a client of partition 0. With `control`, on a new one of partition 1.
"""

import signal
import sys

from pools import Pool

import shardroot
from rig import need, run, verdict, within

cluster = Pool()
run("cluster", "init", cluster.topology)
first = shardroot.Client(cluster.addrs[1], partition=1, timeout=1)
first.commit(shardroot.Commit().put(1, "k", "v"))
commit, identity = shardroot.Commit().add(1, "paid", 100), None
cluster.children[1].send_signal(signal.SIGSTOP)
try:
    first.commit(commit)
except shardroot.Unknown as error:
    identity = error.identity
cluster.children[1].send_signal(signal.SIGCONT)
clients = [shardroot.Client(cluster.addrs[n], partition=n) for n in (0, 1)]
need(identity and within(5, lambda: clients[1].get(1, "paid")), "it was not both unknown and saved")
try:
    said = clients["control" in sys.argv].commit(commit, identity)
except Exception as error:
    said = error
paid = [it.get(1, "paid") for it in clients]
verdict(not isinstance(said, shardroot.Refused) and not paid[0], f"it gave {said!r}; paid: {paid}")
