"""A damaged copy, and then a second fault during its repair or just after it."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from time import sleep

from machine import Node, flip_a_bit, wait_until
from scenarios import SMALL, Plan, Scenario, Story


@contextmanager
def damaged(scenario: Scenario, node: Node) -> Iterator[list[Path]]:
    """Flips a bit in each table of a copy, which must be whole again in the end."""
    rig = scenario.rig
    with node.present:
        wait_until("tables", lambda: any(node.dir.glob("tables/*.table")))
        rig.note(f"damage the tables of {node.name}")
        yield [path for path in node.dir.glob("tables/*.table") if flip_a_bit(path, 20)]
        scenario.progress()
        wait_until("the repair", lambda: not rig.attempt("verify", "--dir", node.dir)[0])


def await_removal(tables: list[Path]) -> None:
    """They go when the image is installed, and from then on the disk no longer counts as lost."""
    wait_until("their removal", lambda: not any(map(Path.exists, tables)))


def crashes_in_a_repair(scenario: Scenario) -> None:
    with damaged(scenario, scenario.victim()) as tables:
        for _ in range(4):
            sleep(scenario.random.uniform(0.3, 2.5))
            nodes = scenario.random.sample(scenario.nodes, scenario.random.randint(1, 3))
            for node in nodes:
                node.stop()
            scenario.start(nodes)
        await_removal(tables)


def lost_disk_after_a_repair(scenario: Scenario) -> None:
    """The damage is found while the last commits are only on that copy and the leader's."""
    leader, node, behind = scenario.by_role()
    behind.send(SIGSTOP)
    with damaged(scenario, node) as tables:
        sleep(scenario.random.uniform(2.5, 4))
        behind.send(SIGCONT)
        await_removal(tables)
        leader.stop()
        leader.swap_dir(None)
        leader.start()


def dead_leader_in_a_repair(scenario: Scenario) -> None:
    """Of the nodes that are left, only the damaged one has the last commits."""
    leader, node, behind = scenario.by_role()
    behind.send(SIGSTOP)
    with damaged(scenario, node) as tables:
        sleep(scenario.random.uniform(2.5, 4))
        leader.stop()
        behind.send(SIGCONT)
        sleep(4)
        leader.start()
        await_removal(tables)


FAULTS = [crashes_in_a_repair, lost_disk_after_a_repair, dead_leader_in_a_repair]
STORIES: dict[str, Story] = {
    "repairs": (
        lambda scenario: scenario.run(100),
        Plan(3, "folder", 16, f"{SMALL} --scrub-period 2s", list(FAULTS)),
    )
}
