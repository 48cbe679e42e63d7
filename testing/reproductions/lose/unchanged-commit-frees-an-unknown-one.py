"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

Relays lose a put until it ends as `Unknown`. The client's next commit changes nothing
(`skip_unchanged`). It comes while the followers stall for 0.2 s, between two commits of another
client. The leader is then killed, and the client saves a later value and finds out about its first
put, as python.md says to. With `control` the other client makes only its first commit.
"""

import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import TMP, Cluster, free_addrs, need, spawn, verdict
from shardroot import Client, Commit, Refused, Unknown

from harness.proxy import Proxy, cut_at, hang_up

mended = threading.Event()
lossy = cut_at(b"EARLIER", until=mended)


class Relayed(Cluster):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            [back] = free_addrs(1)
            Proxy(back, lossy, lossy, listen=self.addrs[n], ending=hang_up, no_delay=True)
            flags = "--dir", self.dirs[n], "--listen", back, "--advertise", self.addrs[n]
            self.children[n] = spawn("serve", "--cluster", TMP.name, *flags)


def signal_followers(which: int) -> None:
    for node in set(cluster.nodes) - {leader}:
        cluster.children[node].send_signal(which)


cluster = Relayed().form()
client, other = Client(cluster.addr, timeout=4), Client(cluster.addr)
other.commit(Commit().put(1, "setting", "on"))
earlier, identity = Commit().put(0, "k", "EARLIER"), None
try:
    client.commit(earlier)
except Unknown as error:
    identity = error.identity
need(identity, "the first commit got through")
mended.set()
leader = cluster.leader()
for it in client, other:
    it.get(0, "k")

steps = [
    (other, Commit().put(2, "first", "x")),
    (client, Commit(skip_unchanged=True).put(1, "setting", "on")),
    (other, Commit().put(3, "second", "x")),
]
with ThreadPoolExecutor(3) as pool:
    signal_followers(signal.SIGSTOP)
    calls = []
    for who, commit in steps[: 2 if "control" in sys.argv else 3]:
        calls.append(pool.submit(who.commit, commit))
        time.sleep(0.06)
    signal_followers(signal.SIGCONT)
    seqs = [call.result().seq for call in calls]
need(cluster.leader() == leader, "the stall caused an election")

time.sleep(3)
cluster.kill(leader)
other.get(0, "k")
later = client.commit(Commit().put(0, "k", "later"))
try:
    answer = f"a receipt with seq {client.commit(earlier, identity).seq}"
except Refused as error:
    answer = f"Refused({error.cause})"
value = client.get(0, "k").value.decode()
verdict(
    value == "later",
    f"after seqs {seqs} and {later.seq}, finding out gave {answer}, and the key holds {value!r}",
)
