"""A client "starts from any node's address", and `invalid` means that the request must be corrected
(clients.md, python.md). So a sound commit to a partition that exists should not be invalid
because one of the given nodes has an old map.

One follower is out of reach while `cluster add-partition` runs. Once it is back, clients that are
given all of partition 0's addresses commit to the new partition. It needs root, `nft` and the
Python client, and runs in a network namespace of its own. With `control` every node stays in reach.
"""

import sys

from isolation import isolate

isolate(network=True)
import signal
import time

import shardroot
from rig import Cluster, call, run, system, verdict

system("ip", "link", "set", "lo", "up")
cluster = Cluster(spares=3).form()
time.sleep(2)  # each node compares maps in its first second, and then every 5 to 15 s
late = (cluster.leader() + 1) % 3
others = [addr for n, addr in enumerate(cluster.addrs[:3]) if n != late]
if sys.argv[1:] != ["control"]:
    cluster.children[late].send_signal(signal.SIGSTOP)
    system(
        "nft",
        "add table inet cut; add chain inet cut out { type filter hook output priority 0; }; "
        f"add rule inet cut out tcp dport {cluster.addrs[late].split(':')[1]} reject with tcp reset",
    )
run(
    "cluster",
    "add-partition",
    *(f"z{z}={addr}" for z, addr in enumerate(cluster.addrs[3:])),
    "--addr",
    ",".join(others),
)
run("put", "--addr", ",".join(others), "--partition", 1, "--shard", 1, "k", "v")
system("nft", "flush ruleset")
cluster.children[late].send_signal(signal.SIGCONT)

addrs, began = ",".join([cluster.addrs[late], *others]), time.monotonic()
denials: dict[str, list[str]] = {"Rust": [], "Python": []}
last = 0.0
for _ in range(60):
    done = call("put", "--addr", addrs, "--partition", 1, "--shard", 1, "k", "v")
    denials["Rust"] += [done.stderr] * (done.returncode != 0)
    with shardroot.Client(addrs, partition=1) as client:
        try:
            client.commit(shardroot.Commit().put(1, "k", "v"))
        except shardroot.Invalid as error:
            denials["Python"].append(str(error))
            last = time.monotonic() - began
    time.sleep(0.25)
verdict(
    not any(denials.values()),
    f"of 60 commits each, these failed over {last:.0f} s: { {name: len(it) for name, it in denials.items()} }; "
    f"{[it[0] for it in denials.values() if it]}",
)
