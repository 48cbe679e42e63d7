"""An upgrade among kills and pauses, in which one node goes back for a while."""

import random
import signal
import time
from typing import NoReturn

from mixed import NEW, OLD, PATIENCE_S, Mixed, Node, call, expect, run, say
from traffic import Traffic

import rig
from rig import within


class Storm:
    def __init__(self, seed: int) -> None:
        self.dice, self.pool = random.Random(seed), Mixed(has_lone=True)
        self.traffic = Traffic(self.pool, seed)

    def strike(self) -> None:
        """Kills or pauses any node, whatever its partition is going through."""
        node = self.dice.choice(self.pool.nodes)
        is_kill, span_s = self.dice.random() < 0.6, self.dice.uniform(0, 1.5)
        say("killing" if is_kill else "pausing", node.addr)
        node.kill() if is_kill else node.child.send_signal(signal.SIGSTOP)
        time.sleep(span_s)
        node.start() if is_kill else node.child.send_signal(signal.SIGCONT)

    def settle(self) -> None:
        self.pool.await_health()
        self.traffic.await_progress()
        self.pool.check_while_mixed()

    def upgrade(self, node: Node) -> None:
        node.kill() if self.dice.random() < 0.5 else node.stop()
        node.start(NEW)
        say("upgraded", node.addr)
        self.strike()
        self.settle()

    def take_back(self, node: Node, partition: int) -> None:
        """By the manual. After a compaction, an empty node can only fetch an image."""
        run(NEW, "compact", *self.pool.at, "--partition", partition)
        self.pool.drain(node, "--to-downgrade")
        node.stop()
        node.empty()
        before = node.images()
        node.start(OLD)
        say("took back", node.addr)
        self.settle()
        expect(node.images() > before, "it has fetched no image")

    def check_spare(self, spare: Node) -> None:
        """An upgraded catalogue passes it over, and names it, until it is upgraded too."""

        def state() -> str:
            return run(NEW, "cluster", "spare", "list", *self.pool.at)[0]["state"]

        expect(state() == "outdated", f"an old spare is {state()}")
        expect(f"the spare {spare.addr}" in str(self.pool.status()), "nothing names the old spare")
        spare.stop()
        spare.start(NEW)
        expect(within(PATIENCE_S, lambda: state() == "ready"), "an upgraded spare is not ready")

    def replace(self, crew: list[Node], spare: Node) -> None:
        """An upgraded node takes the place of one in a partition that is all old."""
        old = crew[0]
        run(NEW, "cluster", "spare", "remove", spare.addr, *self.pool.at)
        run(NEW, "cluster", "replace", old.addr, spare.addr, *self.pool.at)
        old.stop()
        crew[0] = spare
        say("replaced", old.addr)
        self.settle()

    def check_no_way_back(self, node: Node) -> None:
        asked = ("cluster", "drain", node.addr, "--to-downgrade", *self.pool.at)
        done = call(NEW, *asked)
        expect(done.returncode and "restore" in done.stderr, f"it may go back: {done}")

    def go_back_anyway(self, node: Node) -> None:
        """The others refuse it by name and go on, and it rejoins once it is upgraded."""
        node.kill()
        node.empty()
        node.start(OLD)
        is_told = within(PATIENCE_S, lambda: "earlier release" in str(self.pool.status()), 0.2)
        expect(is_told, f"nothing names the old node: {self.pool.status().get('problems')}")
        is_called = within(PATIENCE_S, lambda: "needs level 6" in self.pool.logs(), 0.2)
        self.traffic.await_progress()
        expect(is_called and not (node.dir / "member").exists(), "the old node has taken its seat")
        self.upgrade(node)


def play(seed: int) -> NoReturn:
    storm = Storm(seed)
    dice, pool, traffic = storm.dice, storm.pool, storm.traffic
    pool.await_backups()
    spare = Node(0)
    run(OLD, "cluster", "spare", "add", f"z0={spare.addr}", *pool.at)
    number = dice.randrange(2)
    tried, second, _ = dice.sample(pool.partitions[number], 3)
    for node in dice.sample([*pool.catalogue, tried, second], 5):
        storm.upgrade(node)
    storm.check_spare(spare)
    for binary in (OLD, NEW):
        traffic.erase(binary)
    storm.take_back(tried, number)
    storm.replace(pool.partitions[1 - number], spare)
    rest = [node for node in pool.nodes if node.binary == OLD]
    for node in dice.sample(rest, len(rest)):
        storm.upgrade(node)
    pool.await_rise()
    storm.check_no_way_back(tried)
    storm.go_back_anyway(tried)
    for binary in (OLD, NEW):
        storm.strike()
        storm.settle()
        traffic.erase(binary)
    pool.await_rise()
    traffic.stop()
    traffic.check()
    pool.end()
    rig.verdict_now(True, traffic.summary())
