"""Power losses while checkpoints come so often that a replica's leave some shard logs unsynced.

A lone node's must leave none, since it has no peer to make up for a damaged copy (bug 988).
"""

from contextlib import suppress
from pathlib import Path
from signal import SIGSTOP
from time import sleep

from actors import Client
from busy import ENTRY
from machine import Node, wait_until
from record import Json
from scenarios import Plan, Scenario, Story
from workload import Workload

# What each story is for. One that never gets there has failed.
AIMS = {
    "unsynced-lone": "Saved: a lone node's checkpoint leaves no log unsynced",
    "unsynced-three": "Load: three copies, logs that lost bytes which a checkpoint covered",
}


class Bulky(Workload):
    """Makes a checkpoint due every few seconds. It fills four shards, so others keep their logs."""

    def commit(self) -> tuple[str, Json]:
        tag, commit = super().commit()
        shard, value = self.random.randrange(4), self.random.randbytes(25_000).hex()
        commit["ops"].append({"op": "put", "shard": shard, "key": "bulk", "value": value})
        return tag, commit


def covered_seq(node: Node) -> int:
    """Waits for four checkpoints, and gives a `seq` that was returned before the last began."""
    first, returned = node.gauges()["checkpoints"], dict[int, int]()

    def has_four() -> bool:
        gauges = node.gauges()
        returned[gauges["checkpoints"]] = gauges["returned_seq"]
        return bool(gauges["checkpoints"] >= first + 4)

    wait_until("four checkpoints", has_four)
    return max((seq for count, seq in returned.items() if count <= max(returned) - 2), default=0)


def entries_up_to(log: Path, seq: int) -> bytes:
    data, end = b"", 0
    with suppress(FileNotFoundError):
        data = log.read_bytes()
    while end + ENTRY.size <= len(data):
        _, length, found = ENTRY.unpack_from(data, end)
        if not 0 < found <= seq:
            break
        end += ENTRY.size + length
    return data[:end]


class Unsynced(Scenario):
    def load(self) -> None:
        super().load()
        work = Bulky("bulky", self.rig.seed, self.plan.shards, identities=True)
        self.clients.append(Client(self.rig, work, 16, 250, self.rig.target))


def lose_power(scenario: Scenario, nodes: list[Node]) -> None:
    """Looks for logs of the first node that lost what its manifest covers, yet recovery kept."""
    node, seq = nodes[0], covered_seq(nodes[0])
    node.send(SIGSTOP)
    written = {log: entries_up_to(log, seq) for log in node.dir.glob("logs/*.log")}
    scenario.lose_unsynced(nodes, running=False, restart=False)
    lost = [log for log, entries in written.items() if entries_up_to(log, seq) != entries]
    scenario.start(nodes)
    wait_until("the restart", lambda: all(node.ready.is_set() for node in nodes))
    tally, kept = scenario.rig.tally, [log for log in written if written[log] and log.exists()]
    if scenario.plan.replicas == 3:
        tally.checked[AIMS["unsynced-three"]] += sum(log in lost for log in kept)
        return
    for log in kept:
        tally.check(AIMS["unsynced-lone"], log not in lost, log.name, seq)


def power_loss(scenario: Scenario) -> None:
    lose_power(scenario, scenario.by_role())


def two_power_losses(scenario: Scenario) -> None:
    """The second comes before checkpoints have written again what the first one took."""
    power_loss(scenario)
    sleep(scenario.random.uniform(0, 1))
    scenario.power_loss()


def crash_then_power_loss(scenario: Scenario) -> None:
    """The logs were left unsynced by a process that is gone."""
    covered_seq(scenario.by_role()[0])
    scenario.kill_all()
    scenario.heal()
    sleep(scenario.random.uniform(0, 4))
    scenario.power_loss()


def power_loss_then_lost_disk(scenario: Scenario) -> None:
    """The image comes from a node whose logs have holes."""
    power_loss(scenario)
    scenario.heal()
    scenario.emptied_disk()


def run(scenario: Scenario) -> None:
    Unsynced(scenario.rig, scenario.plan).run(0)


def plan(replicas: int) -> Plan:
    faults = [power_loss, two_power_losses, crash_then_power_loss]
    faults += [power_loss_then_lost_disk] if replicas == 3 else []
    return Plan(replicas, "large ext4", 256, "--memory 16MiB", list(faults), history="192MiB")


STORIES: dict[str, Story] = {"unsynced-lone": (run, plan(1)), "unsynced-three": (run, plan(3))}
