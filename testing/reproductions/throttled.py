"""A partition whose nodes reach each other through slow proxies."""

import base64
import os
import socket
from pathlib import Path

from rig import TMP, call, free_addrs, lines, need, put, run, spawn, within

from harness.launch import three_zones, topology
from harness.proxy import Proxy, Throttle, hang_up


class ThrottledCluster:
    """All connections to one node share `rate` bytes a second. Clients go straight to `leader`."""

    def __init__(self, rate: float) -> None:
        addrs = free_addrs(6)
        fronts, backs = addrs[:3], addrs[3:]
        self.direct = "--addr", ",".join(backs)
        self.links, self.proxies = [Throttle(rate, slack=0.02) for _ in range(3)], []
        for n, (front, back, link) in enumerate(zip(fronts, backs, self.links, strict=True)):
            proxy = Proxy(back, link, listen=front, ending=hang_up, chunk=1 << 14, no_delay=True)
            proxy.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            self.proxies.append(proxy)
            where = "--dir", TMP / f"n{n}", "--listen", back, "--advertise", front
            spawn("serve", "--cluster", "c", *where)
        text = topology(three_zones(fronts), [fronts], cluster="c", replicas=3, shards=8)
        (TMP / "topology.toml").write_text(text)
        run("cluster", "init", TMP / "topology.toml")
        check = "cluster", "status", "--addr", ",".join(fronts), "--check"
        need(within(30, lambda: call(*check).returncode == 0), "the cluster did not form")
        nodes = run("status", *self.direct)[0]["nodes"]
        leader = next(addrs.index(it["addr"]) % 3 for it in nodes if it["role"] == "leader")
        self.leader = backs[leader]
        self.to_followers = self.links[:leader] + self.links[leader + 1 :]

    def reset(self) -> None:
        hang_up(*(link.caller for proxy in self.proxies for link in proxy.links))

    def saves(self) -> bool:
        return call("put", *self.direct, "--timeout", "2s", "--shard", 6, "k", "v").returncode == 0

    def most_mib(self) -> int:
        """The most that one node has been sent."""
        return max(link.carried for link in self.links) >> 20


def large_commit(mib: int) -> Path:
    """A file for `apply`."""
    value = base64.b64encode(os.urandom((mib << 18) * 3 // 4)).decode()
    (TMP / "commit").write_text(lines([{"ops": [put(n, "large", value) for n in range(4)]}]))
    return TMP / "commit"
