"""Many clients use a large pool, fall idle, and then all wait for one partition that is down."""

import argparse
import collections
import json
import random
import resource
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import Cluster

from harness import usage

FLAGS = {"partitions": 60, "replicas": 3, "clients": 50, "groups-each": 400, "at-once": 10}
# Those that it follows, and while it waits also its first addresses and a few that it suspects.
IDLE_SOCKETS, WAITING_SOCKETS = 6, 24


class Caller:
    """A client in a process of its own."""

    def __init__(self, cluster: Cluster) -> None:
        command, pipe = cluster.command("apply", "--group=g0", "--timeout=60s"), subprocess.PIPE
        # It sizes its threads by its cores.
        command = ["taskset", "-c", str(random.choice(cluster.cores)), *command]
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)

    def send(self, groups: list[int]) -> None:
        add = '{{"group":"g{}","ops":[{{"op":"add","key":"n","by":1}}]}}\n'
        self.process.stdin.write("".join(map(add.format, groups)))
        self.process.stdin.flush()

    def answer(self) -> dict:
        return json.loads(self.process.stdout.readline())

    def sockets(self) -> int:
        """Its runtime's own pair does not count."""
        own = set()
        for file in Path(f"/proc/{self.process.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                own.add(str(file.readlink()))
        return sum(it.startswith("socket:") for it in own) - 2

    def mebibytes(self) -> float:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) / 1024


def packets() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[1])


@contextmanager
def metered(cluster: Cluster, callers: list[Caller], phase: str, most: int) -> Iterator[None]:
    def counts() -> list[float]:
        clients = sum(usage.cpu_seconds(it.process.pid) for it in callers)
        nodes, catalogue = map(cluster.cpu_seconds, (cluster.nodes, cluster.catalogue))
        return [clients, nodes, catalogue, packets()]

    began, before = time.monotonic(), counts()
    yield
    seconds = time.monotonic() - began
    names = ["clients_cores", "nodes_cores", "catalogue_cores", "packets_a_second"]
    rates = {
        it: round((b - a) / seconds, 2) for it, a, b in zip(names, before, counts(), strict=True)
    }
    sockets = sum(it.sockets() for it in callers)
    mib = round(sum(it.mebibytes() for it in callers))
    is_met = sockets <= most * len(callers)
    cluster.report(phase, is_met, seconds=round(seconds), sockets=sockets, mib=mib, **rates)


def run(cluster: Cluster, args: argparse.Namespace) -> None:
    random.seed(1)
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    cluster.flags = ["--memory=128MiB", "--history=4MiB"]
    crews = cluster.create(args.partitions, 4, args.replicas)
    callers, saved, homes = [], collections.Counter(), {}
    with metered(cluster, [], "it has no clients", 0):
        time.sleep(15)

    def use(some: list[Caller], count: int) -> None:
        lots = [random.sample(range(100 * args.partitions), count) for _ in some]
        for caller, groups in zip(some, lots, strict=True):
            caller.send(groups)
        for caller, groups in zip(some, lots, strict=True):
            for group in groups:
                answer = caller.answer()
                assert "seq" in answer, answer
                saved[group] += 1
                homes[group] = answer["partition"]

    with metered(cluster, callers, "clients connect", args.replicas * args.partitions + 6):
        while len(callers) < args.clients:
            began, new = time.monotonic(), [Caller(cluster) for _ in range(args.at_once)]
            callers += new
            use(new, args.groups_each)
            seconds, most = round(time.monotonic() - began, 1), max(it.sockets() for it in new)
            # A group costs a client its partition's nodes at most, however slowly those answer.
            is_met = most <= args.replicas * args.groups_each + WAITING_SOCKETS
            cluster.report(
                "some have begun", is_met, clients=len(callers), seconds=seconds, most_sockets=most
            )
    time.sleep(40)
    with metered(cluster, callers, "idle clients let go", IDLE_SOCKETS):
        time.sleep(15)

    doomed = args.partitions - 1
    lost = next(group for group, home in homes.items() if home == doomed)
    for addr in crews[doomed]:
        cluster.kill(addr)
    for caller in callers:
        caller.send([lost])
    time.sleep(10)
    with metered(cluster, callers, "all wait for a partition that is down", WAITING_SOCKETS):
        time.sleep(15)
    for caller in callers:
        caller.process.kill()

    alive = [group for group in saved if homes[group] != doomed]
    gets = "".join(f'{{"group":"g{group}","get":{{"key":"n"}}}}\n' for group in alive)
    command = cluster.command("apply", "--group=g0", "--timeout=60s")
    ran = subprocess.run(command, input=gets, text=True, stdout=subprocess.PIPE, check=True)
    found = [json.loads(line).get("value") for line in ran.stdout.splitlines()]
    is_met = found == [str(saved[group]) for group in alive]
    cluster.report("each commit applied once", is_met, commits=saved.total())
