"""A partition whose third node is behind a link that the kernel can slow down.

Call `isolate(network=True)` first. Needs root and iproute2.
"""

import base64
import os
import subprocess
import time
from typing import NoReturn

from rig import TMP, cleanup, kill, need, run, spawn, stop, system, verdict, within

from harness.launch import three_zones, topology

ADDRS = ["10.9.0.1:7400", "10.9.0.1:7401", "10.9.0.2:7400"]


class FarCluster:
    """Three running nodes, of which the far one does not lead. They all write to `log`."""

    def __init__(self) -> None:
        far = subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
        cleanup.callback(kill, far)
        time.sleep(0.5)
        self.inside = ["nsenter", "-t", str(far.pid), "-n"]
        system(*f"ip link add near type veth peer name far netns {far.pid}".split())
        for wrap, end, host in ([], "near", 1), (self.inside, "far", 2):
            address = f"ip addr add 10.9.0.{host}/24 dev {end}"
            system(*wrap, "sh", "-ec", f"ip link set lo up; {address}; ip link set {end} up")
        self.log = TMP / "log"
        self.nodes = [self.start(n) for n in range(3)]
        text = topology(three_zones(ADDRS), [ADDRS], cluster="c", replicas=3, shards=64)
        (TMP / "t.toml").write_text(text)
        run("cluster", "init", TMP / "t.toml")
        if self.roles()[ADDRS[2]] == "leader":
            stop(self.nodes[2])
            self.nodes[2] = self.start(2)
        need(within(30, lambda: self.roles()[ADDRS[2]] == "follower"), "the far node leads")

    def start(self, n: int) -> subprocess.Popen[bytes]:
        flags = ["--cluster", "c", "--dir", TMP / f"n{n}", "--listen", ADDRS[n], "--insecure"]
        return spawn("serve", *flags, wrap=self.inside * (n == 2), stderr=self.log.open("ab"))

    def roles(self) -> dict[str, str]:
        return {it["addr"]: it["role"] for it in run("status", "--addr", ADDRS[0])[0]["nodes"]}

    def shape(self, rate: str) -> None:
        """Limits what reaches the far node, with a queue of 100 ms."""
        system(*f"tc qdisc add dev near root tbf rate {rate} burst 32kb latency 100ms".split())

    def carried(self) -> int:
        """The bytes that have passed since."""
        show = ["tc", "-s", "qdisc", "show", "dev", "near"]
        return int(subprocess.check_output(show, text=True).split("Sent ")[-1].split()[0])


def judge_one_commit(rate: str, size: int, limit: int) -> NoReturn:
    """A commit of `size` bytes should reach the far node before its link has carried `limit`."""
    cluster = FarCluster()
    cluster.shape(rate)
    value = base64.b64encode(os.urandom(size * 3 // 4)).decode()
    seq = run("put", "--addr", ADDRS[0], "--shard", 1, "k", stdin=value)[0]["seq"]

    def has_come() -> bool:
        return bool(run("status", "--dir", TMP / "n2")[0]["seq"] >= seq)

    within(120, lambda: has_come() or cluster.carried() > limit, 0.2)
    verdict(has_come(), f"the link has carried {cluster.carried()} bytes for a commit of {size}")
