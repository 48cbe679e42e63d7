"""Known fault K10. A zone's cut reaches one follower before the other, and must cost under a second.

Large commits flow at about 50 MB/s. The leader is cut from one follower, and two seconds later it is lost.
With `returns` that follower comes back instead, and the other is lost. That may cost a second more, until
TCP next tries the link.
With `control` the leader is lost with no cut before.
"""

from isolation import isolate

isolate(network=True)

import base64
import itertools
import os
import sys
import threading
import time

from rig import TMP, Cluster, need, run, spawn, system, verdict_now
from shardroot import Client, Commit

GID, VALUE = 61000, base64.b64encode(os.urandom(75_000))


def write(shard: int) -> None:
    while True:
        due = time.monotonic() + 0.016
        client.commit(Commit().put(shard, "k", VALUE))
        saved.append(time.monotonic())
        time.sleep(max(0, due - time.monotonic()))


def cut(one: int, other: int) -> None:
    ports = {n: cluster.addrs[n].split(":")[1] for n in (one, other)}
    for caller, called in (one, other), (other, one):
        rule = f"ct mark {GID + caller} ct original proto-dst {ports[called]} drop"
        system("nft", f"add rule ip cuts drops meta l4proto tcp {rule}")


class Marked(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows it."""

    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", TMP.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, *self.flags, group=GID + n)


system("ip", "link", "set", "lo", "up")
marks = ",".join(f"{GID + n}:{GID + n}" for n in range(3))
hook = f"type filter hook output priority 0; ct state new ct mark set meta skgid map {{ {marks} }}"
system("nft", f"table ip cuts {{ chain drops {{ }}; chain out {{ {hook}; jump drops; }}; }}")
cluster = Marked("--memory", "512MiB", "--history", "1GiB").form()
nodes = run("cluster", "status", "--addr", cluster.addr)[0]["partitions"][0]["nodes"]
leader = next(cluster.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader")
first, second = (leader + 1) % 3, (leader + 2) % 3
client, saved = Client(cluster.addrs), []
for shard in range(8):
    threading.Thread(target=write, args=[shard], daemon=True).start()

time.sleep(2)
before = len(saved)
if "control" not in sys.argv:
    cut(leader, first)
time.sleep(2)
backlog = (len(saved) - before) * len(VALUE) / 1e6
need(backlog > 50, "the machine is too slow")
if "returns" in sys.argv:
    system("nft", "flush chain ip cuts drops")
began = time.monotonic()
cluster.kill(second if "returns" in sys.argv else leader)
time.sleep(6)
times = [began, *(it for it in saved if it > began), time.monotonic()]
longest = max(b - a for a, b in itertools.pairwise(times))
limit = 2 if "returns" in sys.argv else 1
verdict_now(longest < limit, f"after {backlog:.0f} MB, no commit was saved for {longest:.2f} s")
