"""A pool whose nodes go by host names, in a network of its own. Import it before `rig`."""
# ruff: noqa: E402

from __future__ import annotations

from isolation import isolate

isolate(network=True)
import itertools
import signal
import socket
import subprocess
import sys
import time

from rig import TMP, call, kill, lines, need, parse, run, spawn, stop, system, within

from harness.launch import three_zones, topology

PORT = 17400
CONTROL = "control" in sys.argv
LOOKUP_S = 3

system("ip", "link", "set", "lo", "up")
system("nft", "add table ip silent { chain in { type filter hook input priority 0; }; }")
for name, text in {
    "hosts": "127.0.0.1 localhost\n",
    "host.conf": "multi on\n",  # A name may have several lines.
    "nsswitch.conf": "hosts: files\n",
    "resolv.conf": f"nameserver 127.0.0.1\nsearch .\noptions timeout:{LOOKUP_S} attempts:1\n",
}.items():
    (TMP / name).write_text(text)
    system("mount", "--bind", TMP / name, f"/etc/{name}")
dead_name_server = socket.socket(type=socket.SOCK_DGRAM)
dead_name_server.bind(("127.0.0.1", 53))


def rewrite(name: str, text: str) -> None:
    """The file is never empty for a moment."""
    with (TMP / name).open("r+") as file:
        file.write(text.ljust(4000) + "\n")


def slow_lookups(are_slow: bool = True) -> None:
    """Has each lookup ask a dead name server first."""
    rewrite("nsswitch.conf", "hosts: dns files\n" if are_slow else "hosts: files\n")
    began = time.monotonic()
    socket.getaddrinfo("localhost", 0)
    need(not are_slow or time.monotonic() - began > LOOKUP_S - 0.5, "a lookup is not slow")


def silence(*ips: str) -> None:
    """Drops every packet for or from these addresses, and no others."""
    system("nft", "flush chain ip silent in")
    for ip in ips:
        for end in ("daddr", "saddr"):
            system("nft", f"add rule ip silent in ip {end} {ip} drop")


class NamedPool:
    """Partition p has nodes 3p to 3p + 2, and the catalogue's three come last."""

    def __init__(self, *flags: object, partitions: int = 2) -> None:
        self.flags, self.all = flags, range(3 * partitions + 3)
        self.names = [f"db{n}" for n in self.all]
        self.addrs = [f"{name}:{PORT}" for name in self.names]
        self.ips = [f"127.0.1.{n + 1}" for n in self.all]
        self.at = ("--addr", ",".join(self.addrs[:-3]))
        self.children: dict[int, subprocess.Popen[bytes]] = {}
        self.wraps: dict[int, list[object]] = {}
        crews = [self.addrs[3 * p :][:3] for p in range(partitions)]
        settings = dict(cluster="named", replicas=3, shards=32, catalogue=self.addrs[-3:])
        (TMP / "named.toml").write_text(topology(three_zones(self.addrs[:-3]), crews, **settings))
        self.publish()

    def hosts(self) -> str:
        return "".join(f"{self.ips[n]} {self.names[n]}\n" for n in self.all)

    def publish(self, more: str = "") -> None:
        """Makes each name give its node's present address."""
        rewrite("hosts", f"127.0.0.1 localhost\n{more}{self.hosts()}")

    def start(self, *nodes: int) -> NamedPool:
        for n in nodes or self.all:
            who = ("--cluster", "named", "--dir", TMP / f"n{n}", "--advertise", self.addrs[n])
            where = ("--listen", f"{self.ips[n]}:{PORT}", "--memory", "32MiB")
            with (TMP / f"n{n}.log").open("ab") as log:
                self.children[n] = spawn(
                    "serve", *who, *where, *self.flags, stderr=log, wrap=self.wraps.get(n, ())
                )
        return self

    def kill(self, *nodes: int) -> None:
        for n in nodes:
            kill(self.children[n])

    def swap(self, one: int, other: int) -> None:
        """Gives two nodes that are down each other's address. The names stay as they were."""
        self.ips[one], self.ips[other] = self.ips[other], self.ips[one]

    def form(self) -> NamedPool:
        run("cluster", "init", TMP / "named.toml", "--groups")
        run("cluster", "auto", *self.at, "--balance", "off", "--linger", "0s")
        self.heal()
        return self

    def healthy(self) -> bool:
        return call("cluster", "status", *self.at, "--check").returncode == 0

    def heal(self) -> None:
        need(within(60, self.healthy, 0.3), "the pool does not become healthy")

    def leader(self, partition: int) -> int:
        def look() -> list[str]:
            shown = parse(call("status", *self.at, "--partition", partition).stdout)
            return [m["addr"] for s in shown for m in s["nodes"] if m.get("role") == "leader"]

        found: list[str] = []
        need(within(30, lambda: found.extend(look()) or found, 0.2), "no leader")
        return self.addrs.index(found[0])

    def lead(self, node: int) -> None:
        """Restarts leaders, while `node` is the only one that can take a handover."""
        partition = node // 3
        group = self.group_in(partition)
        for _ in range(5):
            if (leader := self.leader(partition)) == node:
                return
            (third,) = set(self.all[3 * partition :][:3]) - {leader, node}
            self.children[third].send_signal(signal.SIGSTOP)
            run("put", *self.at, "--group", group, "--lane", "in", "k", "v")
            stop(self.children[leader])
            self.children[third].send_signal(signal.SIGCONT)
            self.start(leader).heal()
        need(self.leader(partition) == node, f"node {node} does not come to lead")

    def group_in(self, partition: int) -> str:
        names = (f"g{n}" for n in itertools.count())
        located = ((it, run("locate", *self.at, "--group", it)[0]["partition"]) for it in names)
        return next(it for it, found in located if found == partition)

    def send(self, sender: str, receiver: str, key: str) -> None:
        letter = {"group": receiver, "ops": [{"op": "put", "lane": "in", "key": key, "value": "v"}]}
        run("apply", *self.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))

    def has(self, group: str, key: str) -> bool:
        done = call("get", *self.at, "--group", group, "--lane", "in", key)
        return any(it.get("value") == "v" for it in parse(done.stdout))
