"""The faults, and the stores that suffer them."""

import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path
from signal import SIGCONT, SIGSTOP, SIGTERM
from time import monotonic, sleep

from actors import Client, observe, verify, watch
from machine import Node, Rig, Stuck, end, flip_a_bit, wait_until
from record import SPREAD, Call, Json
from tasks import Tasks
from wires import Wires
from workload import Reader, Workload

from harness.launch import system


@dataclass
class Plan:
    replicas: int
    disk: str
    shards: int
    flags: str
    faults: list[Callable[["Scenario"], None]]
    fsync_delay: float = 0.001
    share: float = 1  # Of the run's time. Each fault happens at least once.
    planned: bool = False  # No request may fail, so no client is impatient.
    wired: bool = False  # The network can be cut.
    python: bool = False  # The Python library's tasks commit too.
    history: str = "16MiB"
    clustered: bool = False  # A lone node is in a cluster too.
    confirmed: bool = False  # There is no catalogue, and an operator confirms each node that asks.

    def store_flags(self) -> list[str]:
        delay = f"{round(self.fsync_delay * 1000)}ms"
        return ["--history", self.history, "--fsync-delay", delay, *self.flags.split()]


class Scenario:
    """A partition under load. With no replicas, one `apply --dir` is the store's writer."""

    def __init__(self, rig: Rig, plan: Plan) -> None:
        self.rig, self.plan, self.random, self.nodes = rig, plan, rig.random, rig.nodes
        self.clients: list[Client] = []
        self.catalogue: list[Node] = []
        self.spread: Client | None = None
        self.tasks: Tasks | None = None
        self.wires = Wires(rig)

    def run(self, seconds: float) -> None:
        deadline = monotonic() + seconds * self.plan.share
        self.create()
        self.load()
        try:
            self.suffer(deadline)
            self.drain()
        except Stuck as stuck:
            # The run has failed. New clients may still let its record be completed and judged.
            self.rig.tally.check("Run: service resumes", False, stuck, self.rig.record.events[-6:])
            for client in self.clients:
                end(client.process)
            self.heal()
            self.drain()
        self.finish()

    def suffer(self, deadline: float) -> None:
        """Does each fault once, and goes on in shuffled rounds until the time is up."""
        self.progress()
        faults = self.random.sample(self.plan.faults, len(self.plan.faults))
        done = 0
        while done < len(faults) or monotonic() < deadline:
            if done % len(faults) == 0:
                self.random.shuffle(faults)
            fault = faults[done % len(faults)]
            sleep(self.random.uniform(0.2, 3))
            self.rig.note(fault.__name__)
            fault(self)
            self.heal()
            self.progress()
            self.rig.tally.checked[self.plan_name(self.plan, fault)] += 1
            self.rig.tally.checked["Run: service resumes"] += 1
            done += 1

    @staticmethod
    def plan_name(plan: Plan, fault: Callable[["Scenario"], None]) -> str:
        kind = {0: "library", 1: "lone node", 3: "three copies"}[plan.replicas]
        return f"Faults: {kind}, {fault.__name__.replace('_', ' ')}"

    def new_node(self) -> Node:
        cluster = (
            ["--cluster", "promises"] if self.plan.replicas == 3 or self.plan.clustered else []
        )
        node = Node(self.rig, self.plan.disk, [*self.plan.store_flags(), *cluster])
        if self.plan.wired:
            self.wires.connect(node)
        return node

    def create(self) -> None:
        self.nodes += [self.new_node() for _ in range(max(1, self.plan.replicas))]
        create = ["--create", "--shards", str(self.plan.shards)]
        if self.plan.replicas == 0:
            self.rig.run("apply", "--dir", self.nodes[0].dir, *create)
        elif self.plan.replicas == 1 and not self.plan.clustered:
            self.nodes[0].start(*create)
        else:
            self.start(self.nodes)
            zones = "".join(f'{node.name} = ["{node.addr}"]\n' for node in self.nodes)
            topology = self.rig.home / "topology.toml"
            topology.write_text(
                f'cluster = "promises"\nreplicas = {self.plan.replicas}\n{self.start_catalogue()}\n'
                f"shards = {self.plan.shards}\n[zones]\n{zones}"
            )
            wait_until("init", lambda: not self.rig.attempt("cluster", "init", topology)[0])
        if self.plan.confirmed:
            self.rig.background(self.confirm)
        self.heal()

    def start_catalogue(self) -> str:
        """Gives its line of the topology."""
        if self.plan.confirmed:
            return ""
        flags = ["--cluster", "promises", "--memory", "16MiB"]
        self.catalogue = [Node(self.rig, "folder", flags) for _ in range(3)]
        for node in self.catalogue:
            node.judged = False
            node.start()
        return f"catalogue = {[node.addr for node in self.catalogue]}"

    def confirm(self) -> None:
        """One disk is lost at a time, so no node that asks is on an old one."""
        while not self.rig.stopping.wait(1):
            status = self.rig.attempt("cluster", "status", *self.rig.target())[1]
            if asks := re.search(r"`cluster confirm (\S+)`", str(status)):
                self.rig.note(f"confirm {asks[1]}")
                self.rig.attempt("cluster", "confirm", asks[1], *self.rig.target())

    def load(self) -> None:
        rig = self.rig

        def client(name: str, window: int, rate: int, flags: Callable[[], list[str]]) -> None:
            work = Workload(name, rig.seed, self.plan.shards, identities=name != "anonymous")
            self.clients.append(Client(rig, work, window, rate, flags))

        for node in self.nodes:
            observe(rig, node)
        if self.plan.replicas == 0:
            flags = ["--dir", str(self.nodes[0].dir), *self.plan.store_flags()]
            client("writer", 64, 400, lambda: flags)
            return
        client("serial", 1, 100, rig.target)
        client("bursts", 48, 150, rig.target)
        if self.plan.planned:
            client("anonymous", 96, 1500, rig.target)
        else:
            client("hasty", 6, 60, lambda: [*rig.target(), "--timeout", "700ms"])
            client("anonymous", 12, 80, lambda: [*rig.target(), "--timeout", "3s"])
        if self.plan.replicas == 3:
            reads = Reader(SPREAD, rig.seed, self.plan.shards, identities=False)
            self.spread = Client(rig, reads, 2, 100, lambda: [*rig.target(), "--follower-reads"])
        if self.plan.python:
            self.tasks = Tasks(rig)
        rig.background(lambda: watch(rig, None))

    def answered(self, outcome: str, since: float) -> bool:
        recent = self.rig.record.calls[-500:]
        return any(call.tag and call.sent > since and call.outcome == outcome for call in recent)

    def progress(self) -> None:
        since = monotonic()
        wait_until("commits to resume", lambda: self.answered("ok", since))

    def heal(self) -> None:
        """Waits until every node serves, so that only one disk is ever lost at a time."""
        if self.plan.replicas:
            wait_until("every node to serve", lambda: all(n.ready.is_set() for n in self.nodes))
        if self.plan.replicas == 3:
            wait_until("a healthy partition", self.is_healthy)

    def is_healthy(self) -> bool:
        return not self.rig.attempt("cluster", "status", "--check", *self.rig.target())[0]

    def drain(self) -> None:
        everyone: list[Client | Tasks | None] = [*self.clients, self.spread, self.tasks]
        clients = [client for client in everyone if client]
        for client in clients:
            client.finishing.set()
        wait_until("every answer", lambda: not any(c.thread.is_alive() for c in clients))

    def finish(self) -> None:
        rig = self.rig
        target = rig.target() if self.plan.replicas else ["--dir", str(self.nodes[0].dir)]
        self.ask(target, {"ops": []})
        head, *entries = rig.look("served dump", "dump", *target, must=True)
        rig.record.final_seq = head["seq"]
        rig.record.final = [(entry["shard"], entry["key"], entry["value"]) for entry in entries]
        sleep(1.1)  # An observer may lag by a second.
        for node in self.nodes:
            kind = "copy" if self.plan.replicas == 3 else "dump"
            wait_until("a fresh copy", partial(rig.look, kind, "dump", "--dir", node.dir))
            verify(rig, node, must=True)
        with self.nodes[0].present:
            self.check_backups()

    def ask(self, target: list[str], request: Json) -> Call:
        name = f"rig#{len(self.rig.record.calls)}"
        call = Call(name, name if request.get("ops") else "", request, monotonic())
        self.rig.record.calls.append(call)
        call.result = self.rig.attempt("apply", *target, given=[call.request])[1][0]
        call.received = monotonic()
        return call

    def restore(self, kind: str, place: Path, *which: object) -> int:
        scratch = self.rig.home / f"restored-{kind}"
        self.rig.run("restore", "--from", place, "--dir", scratch, *which)
        seq: int = self.rig.look(kind, "dump", "--dir", scratch, must=True)[0]["seq"]
        shutil.rmtree(scratch)
        return seq

    def check_backups(self) -> None:
        """Restores the last backup, and roots from within the history that others cover."""
        rig, place = self.rig, self.rig.home / "backups"
        backup = ["backup", "--dir", self.nodes[0].dir, "--to", place]
        if not rig.look("backup", *backup):  # After a gap in history it is made, and exits with 1.
            rig.look("backup", *backup, must=True)
        rig.run("backup", "check", "--from", place)
        backups = [seen.line for seen in rig.record.sightings if seen.kind == "backup"]
        roots = {call.result["root_seq"] for call in rig.record.calls if "root_seq" in call.result}
        covered = [s for s in sorted(roots) if any(b["from_seq"] <= s <= b["seq"] for b in backups)]
        for seq in [None, *self.random.sample(covered, min(3, len(covered)))]:
            found = self.restore("restore", place, *([] if seq is None else ["--seq", seq]))
            asked = rig.record.final_seq if seq is None else seq
            rig.tally.check("Backup: restores the seq asked for", found == asked, found, asked)

    def start(self, nodes: list[Node]) -> None:
        for node in self.random.sample(nodes, len(nodes)):
            node.start()

    def leaders(self) -> set[str]:
        status = self.rig.run("status", *self.rig.target())[0]
        return {node["addr"] for node in status["nodes"] if node["role"] == "leader"}

    def by_role(self) -> list[Node]:
        """The leader first, if there is one."""
        leaders = self.leaders()
        shuffled = self.random.sample(self.nodes, len(self.nodes))
        return sorted(shuffled, key=lambda node: node.addr not in leaders)

    def victim(self) -> Node:
        return self.by_role()[0 if self.random.random() < 0.6 else -1]

    def outage(self) -> None:
        """The longest is past the time after which a voter becomes a learner."""
        sleep(self.random.choice([0, 0.3, 1.5, 2.5, 6.5 if self.plan.replicas == 3 else 1]))

    def kill_one(self) -> None:
        node = self.victim()
        node.stop()
        self.outage()
        node.start()

    def kill_all(self) -> None:
        for node in self.nodes:
            node.stop()
        self.start(self.nodes)

    def kill_in_recovery(self) -> None:
        node = self.victim()
        for _ in range(5):
            node.stop()
            node.start()
            sleep(self.random.uniform(0.01, 0.3))

    def kill_client(self) -> None:
        end(self.random.choice(self.clients).process)

    def clean_restart(self) -> None:
        node = self.victim()
        node.stop(SIGTERM)
        self.outage()
        node.start()

    def hand_over(self, node: Node) -> None:
        self.rig.run("cluster", "drain", node.addr, "--wait", "1m", *self.rig.target())

    def handovers(self) -> None:
        for _ in range(10):
            leader = self.by_role()[0]
            self.hand_over(leader)
            self.rig.run("cluster", "drain", leader.addr, "--cancel", *self.rig.target())
            sleep(self.random.uniform(0.05, 0.3))

    def rolling_restart(self) -> None:
        """As the manual has it: only `drain` waits for the node before."""
        for node in self.random.sample(self.nodes, 3):
            self.hand_over(node)
            node.stop(SIGTERM)
            node.start()

    def stopped_leader(self) -> None:
        """A leader that gets SIGTERM hands over by itself."""
        for _ in range(3):
            leader = self.by_role()[0]
            leader.stop(SIGTERM)
            leader.start()
            self.heal()
            sleep(self.random.uniform(0.05, 0.3))

    def pause(self) -> None:
        node = self.victim()
        node.send(SIGSTOP)
        sleep(1.5)
        self.outage()
        node.send(SIGCONT)

    def cut(self, one_way: bool, with_reader: bool) -> None:
        """Parts a node from its peers. Writers still reach all three."""
        node = self.victim()
        inside = [node.process, *([self.spread.process] if with_reader and self.spread else [])]
        outside = [other.process for other in self.nodes if other is not node]
        ways = [set(product(inside, outside)), set(product(outside, inside))]
        self.rig.note(f"cut off {node.name}")
        self.wires.hold(self.random.choice(ways) if one_way else ways[0] | ways[1])
        try:
            sleep(2)
            self.progress()
            seen = self.rig.look("observe", "observe", "--dir", node.dir, must=True)[0]
            if not one_way:
                self.rig.fact("Observed: stale beside a cut-off node", **seen)
            self.outage()
        finally:
            self.wires.hold([])

    def cut_off(self) -> None:
        self.cut(one_way=False, with_reader=False)

    def cut_off_with_a_reader(self) -> None:
        """The reader hears of no later `seq`, so only the node can know that it is behind."""
        self.cut(one_way=False, with_reader=True)

    def cut_one_way(self) -> None:
        self.cut(one_way=True, with_reader=False)

    def compact(self) -> None:
        self.rig.run("compact", *self.rig.target())

    def old_copy(self, node: Node) -> Path:
        node.stop()
        system("cp", "-a", node.dir, node.disk / "old")
        node.start()
        self.heal()
        self.progress()
        return node.disk / "old"

    def old_disk(self) -> None:
        node = self.victim()
        copy = self.old_copy(node)
        self.outage()
        node.stop()
        node.swap_dir(copy)
        node.start()

    def emptied_disk(self) -> None:
        node = self.victim()
        node.stop()
        node.swap_dir(None)
        node.start()

    def removed_directory(self) -> None:
        """The node keeps running for a while, with its files open."""
        node = self.victim()
        with node.present:
            shutil.rmtree(node.dir.rename(node.disk / "gone"), ignore_errors=True)
            self.progress()
            self.outage()
            node.stop()
            node.dir.mkdir(exist_ok=True)
        node.start()

    def damage(self, files: str, restart: bool) -> None:
        """Flips a bit in each such file of one copy. Nobody then does anything about it."""
        node = self.victim()
        wait_until("such files", lambda: any(node.dir.glob(files)))
        with node.present:
            for stopped in self.nodes if restart else []:
                stopped.stop()
            self.rig.note(f"damage {files} of {node.name}")
            damaged = [path for path in node.dir.glob(files) if flip_a_bit(path, 20)]
            self.start(self.nodes if restart else [])
            self.progress()
            # `verify` alone would miss a table that no checkpoint names yet.
            if files.startswith("tables"):
                wait_until("their removal", lambda: not any(map(Path.exists, damaged)))
            wait_until("the repair", lambda: not self.rig.attempt("verify", "--dir", node.dir)[0])
            self.heal()

    def damaged_tables(self) -> None:
        self.damage("tables/*.table", restart=False)

    def damaged_logs(self) -> None:
        self.damage("logs/*.log", restart=True)

    def damaged_manifest(self) -> None:
        self.damage("manifests/*.manifest*", restart=True)

    def damaged_commit_log(self) -> None:
        self.damage("commits/*.commits", restart=True)

    def damaged_after_a_checkpoint(self) -> None:
        """The damaged records are mostly ones that the manifest covers, so the store opens."""
        self.compact()
        self.damaged_commit_log()

    def forgetful_majority(self) -> None:
        """Saves commits on two nodes. One dies, and the other forgets and meets the third."""
        forgetful = self.by_role()[-1]
        copy = self.old_copy(forgetful) if self.random.random() < 0.6 else None
        holder, behind = (node for node in self.by_role() if node is not forgetful)
        behind.send(SIGSTOP)
        sleep(self.random.uniform(1, 3))
        holder.stop()
        forgetful.stop()
        forgetful.swap_dir(copy)
        forgetful.start()
        behind.send(SIGCONT)
        sleep(4)
        holder.start()

    def replacement(self) -> None:
        self.replace(self.victim(), dead=self.random.random() < 0.5)

    def replacement_of_all(self) -> None:
        """The leader goes last, so the clients never had cause to ask who the members are."""
        leader, *followers = self.by_role()
        for follower in followers:
            self.replace(follower, dead=False)
            self.heal()
        sleep(12)  # Time enough for a client to refresh its map.
        self.replace(leader, dead=True)

    def replace(self, old: Node, dead: bool) -> None:
        new = self.new_node()
        if dead:
            old.stop()
        new.start()
        replace = ["cluster", "replace", old.addr, new.addr, *self.rig.target()]
        wait_until("the replacement", lambda: not self.rig.attempt(*replace)[0])
        with old.present:
            self.nodes[self.nodes.index(old)] = new
            old.stop()
            for observer in old.observers:
                end(observer)
            shutil.rmtree(old.dir)
        observe(self.rig, new)

    @contextmanager
    def no_catalogue(self) -> Iterator[None]:
        """Two or all of its nodes are dead or paused."""
        away = self.random.sample(self.catalogue, self.random.randint(2, 3))
        are_dead = self.random.random() < 0.5
        for node in away:
            node.stop() if are_dead else node.send(SIGSTOP)
        try:
            yield
        finally:
            for node in away:
                node.start() if are_dead else node.send(SIGCONT)

    def failover_with_no_catalogue(self) -> None:
        with self.no_catalogue():
            leader = self.by_role()[0]
            leader.stop()
            self.progress()
            sleep(self.random.uniform(0, 8))  # It may lose its vote, and cannot regain that yet.
            leader.start()
            self.progress()

    def doubtful_election(self) -> None:
        """All restart, and need the vote of an empty disk."""
        emptied = self.victim()
        for node in self.nodes:
            node.stop()
        emptied.swap_dir(None)
        self.start(self.nodes)

    def doubt_with_no_catalogue(self) -> None:
        with self.no_catalogue():
            self.doubtful_election()
            sleep(5)

    def replacement_with_no_catalogue(self) -> None:
        old, dead = self.victim(), self.random.random() < 0.5
        with self.no_catalogue():
            replacing = self.rig.background(partial(self.replace, old, dead))
            sleep(5)
            self.progress()
        replacing.join()

    def doubt_beside_a_forgetful_catalogue(self) -> None:
        forgetful = self.random.choice(self.catalogue)
        forgetful.stop()
        forgetful.swap_dir(None)
        forgetful.start()
        self.doubtful_election()

    def doubt_after_a_catalogues_recovery(self) -> None:
        survivor, *lost = self.random.sample(self.catalogue, 3)
        for node in lost:
            node.stop()
            node.swap_dir(None)
        force = ["cluster", "force-recover", "--partition", "catalogue", "--accept-data-loss"]
        force += ["--addr", survivor.addr, "--off", ",".join(node.addr for node in lost)]
        wait_until("its recovery", lambda: not self.rig.attempt(*force)[0])
        self.start(lost)
        self.pause()  # A deposed leader may be the first to offer it a list.
        self.heal()  # `cluster status --check` fails until it has the list.
        self.doubtful_election()

    @contextmanager
    def filled(self, nodes: list[Node]) -> Iterator[None]:
        """Takes the space that is free now, and so never the reserve that a node then gives up."""
        for node in nodes:
            self.rig.note(f"fill the disk of {node.name}")
            with suppress(OSError), (node.disk / "filler").open("wb", buffering=0) as filler:
                filler.write(bytes(shutil.disk_usage(node.disk).free))
        try:
            yield
        finally:
            for node in nodes:
                self.rig.note(f"free the disk of {node.name}")
                (node.disk / "filler").unlink()

    def one_full_disk(self) -> None:
        with self.filled([self.victim()]):
            sleep(4)

    def full_disk(self) -> None:
        """Commits must be refused, while reads, deletes and a restart still work."""
        since, rig = monotonic(), self.rig
        with self.filled(self.nodes):
            wait_until("a refusal", lambda: self.answered("refused", since))
            if self.random.random() < 0.5:
                self.kill_one()
                # A replica's peers may find room and go on, and then it needs room to catch up.
                if self.plan.replicas == 1:
                    self.heal()
            for _ in range(2):
                scans = [{"scan": {"shard": s, "limit": 300}} for s in range(self.plan.shards)]
                read = self.ask(rig.target(), {"reads": scans})
                rig.tally.check("Refused: a full disk gives reads", read.outcome == "ok", read)
                ops = [{"op": "delete", "shard": 0, "key": "k/000"}]
                gone = self.ask(rig.target(), {"ops": ops})
                rig.tally.check("Refused: a full disk takes deletes", gone.outcome == "ok", gone)
                sleep(1)
            # The manual lets a full disk end a dump's pin.
            rig.look("served dump", "dump", *rig.target())

    def lose_unsynced(self, nodes: list[Node], running: bool, restart: bool = True) -> None:
        with ExitStack() as held:
            for node in nodes:
                held.enter_context(node.present)
            for node in [] if running else nodes:
                node.send(SIGSTOP)
            for node in nodes:
                node.drop_unsynced()
            sleep(1.5 if running else 0)
            for node in nodes:
                node.stop()
            for node in nodes:
                node.remount()
                self.rig.look("dump", "dump", "--dir", node.dir, "--allow-stale", must=True)
                verify(self.rig, node, must=True)
            if self.plan.replicas == 1:
                place = self.rig.home / "durable"
                self.rig.run("backup", "--dir", nodes[0].dir, "--to", place, "--durable")
                self.restore("durable", place)
                shutil.rmtree(place)
        self.start(nodes if restart else [])

    def power_loss(self) -> None:
        self.lose_unsynced(self.nodes, running=False)

    def power_loss_of_one(self) -> None:
        self.lose_unsynced([self.victim()], running=False)

    def disk_error(self) -> None:
        self.lose_unsynced([self.victim()], running=True)


# A fixed script in the place of random faults, and the store that it runs on.
Story = tuple[Callable[[Scenario], None], Plan]

S = Scenario
SMALL = "--memory 4MiB"
PLAIN = "--carry-limit 0"
MIXED = "--carry-limit 1KiB"
KILLS = [S.kill_one, S.kill_in_recovery, S.kill_client, S.pause, S.clean_restart]
PLANS = {
    "library": Plan(0, "folder", 5, SMALL, [S.kill_client]),
    "lone": Plan(1, "folder", 4096, SMALL, [*KILLS, S.compact]),
    "lone-slow": Plan(1, "folder", 8, "", [S.kill_one, S.kill_client], fsync_delay=0.06, share=0.5),
    "lone-full": Plan(1, "tmpfs", 12, f"{SMALL} {MIXED}", [S.full_disk, S.kill_one]),
    "lone-power": Plan(1, "ext4", 24, SMALL, [S.power_loss, S.disk_error, S.kill_one]),
    "lone-power-plain": Plan(1, "ext4", 24, PLAIN, [S.power_loss, S.disk_error]),
    "three": Plan(3, "folder", 64, SMALL, [*KILLS, S.kill_all]),
    "three-planned": Plan(
        3,
        "folder",
        16,
        "",
        [S.handovers, S.rolling_restart, S.stopped_leader],
        share=0.3,
        planned=True,
    ),
    "three-cut": Plan(
        3, "folder", 16, SMALL, [S.cut_off, S.cut_off_with_a_reader, S.cut_one_way], wired=True
    ),
    "three-old": Plan(3, "folder", 16, MIXED, [S.old_disk, S.forgetful_majority]),
    "three-new": Plan(3, "folder", 16, SMALL, [S.emptied_disk, S.replacement, S.compact]),
    "three-moved": Plan(3, "folder", 8, SMALL, [S.replacement_of_all], share=0),
    "three-damaged": Plan(
        3,
        "folder",
        16,
        f"{SMALL} --scrub-period 2s",
        [
            S.damaged_tables,
            S.damaged_logs,
            S.damaged_manifest,
            S.damaged_commit_log,
            S.damaged_after_a_checkpoint,
            S.removed_directory,
        ],
    ),
    "three-confirmed": Plan(
        3,
        "folder",
        16,
        MIXED,
        [S.forgetful_majority, S.damaged_manifest, S.emptied_disk, S.kill_all],
        share=0.5,
        confirmed=True,
    ),
    "three-catalogue": Plan(
        3,
        "folder",
        16,
        SMALL,
        [
            S.failover_with_no_catalogue,
            S.doubt_with_no_catalogue,
            S.replacement_with_no_catalogue,
            S.doubt_beside_a_forgetful_catalogue,
            S.doubt_after_a_catalogues_recovery,
        ],
    ),
    "three-python": Plan(
        3, "folder", 16, SMALL, [S.kill_one, S.pause, S.kill_all], share=0.5, python=True
    ),
    "three-full": Plan(3, "tmpfs", 12, SMALL, [S.full_disk, S.one_full_disk]),
    "three-power": Plan(3, "ext4", 24, SMALL, [S.power_loss, S.power_loss_of_one, S.disk_error]),
}
