"""Follower reads should give whatever the leader's reads give. Here the client's link carries 40
Mbit/s, with 100 ms of queue, so a value of 8 MiB takes 2 s. The nodes' own links are not slowed,
and no node fails.

It needs root, `nft`, `tc` and `setpriv`, and runs in a network namespace of its own. With `control`
the reads go to the leader.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import base64
import subprocess
import time
from collections.abc import Iterable

from rig import TMP, Cluster, call, lines, put, run, spawn, system, verdict

GROUP = 61000


class Marked(Cluster):
    """The nodes have a group of their own, by which the firewall tells their connections from a client's."""

    def start(self, *nodes: int, flags: Iterable[object] = ()) -> None:
        for n in nodes:
            self.children[n] = spawn(
                "serve",
                "--cluster",
                TMP.name,
                "--dir",
                self.dirs[n],
                "--listen",
                self.addrs[n],
                wrap=["setpriv", "--regid", GROUP, "--clear-groups"],
            )


def carried_mib() -> int:
    shown = subprocess.run(
        ["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True
    ).stdout
    return int(shown.split("Sent")[1].split()[0]) >> 20


system("ip", "link", "set", "lo", "up", "mtu", 1500)
cluster = Marked().form()
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines([{"ops": [put(1, "photo", base64.b64encode(os.urandom(6 << 20)).decode())]}]),
)
system(*["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
system(
    *[
        "tc",
        "class",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "classid",
        "1:10",
        "htb",
        "rate",
        "40mbit",
        "quantum",
        "1514",
    ]
)
system(*["tc", "qdisc", "add", "dev", "lo", "parent", "1:10", "bfifo", "limit", "500000"])
ports = "{ " + ", ".join(addr.split(":")[1] for addr in cluster.addrs) + " }"
system(
    "nft",
    "add table inet slow; add chain inet slow out { type filter hook output priority 0; }; "
    f"add rule inet slow out meta skgid != {GROUP} tcp dport {ports} ct mark set 7; "
    f"add rule inet slow out ct mark 7 tcp sport {ports} meta priority set 1:10",
)

flags, ends = [] if sys.argv[1:] == ["control"] else ["--follower-reads"], {}
for read in ["get", "--shard", 1, "photo"], ["watch", "--from", 0, "--no-follow"]:
    began, before = time.monotonic(), carried_mib()
    code = call(*read, "--addr", cluster.addr, *flags, wrap=["timeout", 45]).returncode
    ends[read[0]] = (
        code,
        f"{read[0]} exited {code} after {time.monotonic() - began:.0f} s and {carried_mib() - before} MiB",
    )
verdict(not any(code for code, _ in ends.values()), "; ".join(said for _, said in ends.values()))
