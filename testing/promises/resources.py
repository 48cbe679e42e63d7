"""What a store may take and must give back: space, history, pins and memory. Also damaged files."""

import json
import re
from collections.abc import Iterator
from functools import partial
from itertools import count
from random import Random
from time import sleep

from actors import Session
from machine import Node, Process, Rig, comes_true, flip_a_bit, wait_until
from quiet import fingerprint, settle
from record import MIB, Entry, Json, digest
from scenarios import Plan, Scenario, Story

DATA = ("tables", "logs")
# From the manual: a review after 1 s of rest, or 30 s after a restart or under load. The files go
# at the next checkpoint, which is at most 10 s away at rest and a minute under load. The merge
# itself gets 10 s.
DUE_AT_REST, DUE_AFTER_A_CRASH, DUE_UNDER_LOAD = 1 + 10 + 10, 30 + 10 + 10, 30 + 60 + 10


class Contents:
    """A store with one writer, and what it must hold. Values do not compress much."""

    def __init__(self, scenario: Scenario) -> None:
        scenario.create()
        self.rig, self.seq = scenario.rig, 0
        self.random = Random(self.rig.seed)
        self.held: dict[tuple[int, str], str] = {}

    def put(self, shard: int, key: str, size: int) -> Json:
        value = self.held[shard, key] = self.random.randbytes(size // 2).hex()
        return {"op": "put", "shard": shard, "key": key, "value": value}

    def commit(self, ops: list[Json], *flags: object) -> int:
        """Sends each as a commit, and gives the last `seq`."""
        given = [{"ops": [op]} for op in ops]
        self.seq = self.rig.run("apply", *self.rig.target(), *flags, given=given)[-1]["seq"]
        return int(self.seq)

    def fill(self, keys: int = 2000) -> int:
        """Writes 4 KB under each key of six shards, which makes 48 MB."""
        return self.commit([self.put(s, f"{k:05}", 4000) for k in range(keys) for s in range(6)])

    def removals(self) -> Iterator[Json]:
        """Drops nine tenths of what `fill` wrote, in each way that the manual has."""
        for shard, key in [at for at in self.held if at[1] >= "00200" and at[0] < 6]:
            del self.held[shard, key]
            if shard < 2:
                yield {"op": "delete", "shard": shard, "key": key}
            elif shard < 4:
                yield self.put(shard, key, 2)
        rest = {"op": "delete_range", "start": "00200", "end": None}
        yield rest | {"shard": 4}
        yield rest | {"shard": 5, "before_seq": self.seq + 1}

    def entries(self) -> list[Entry]:
        return [(shard, key, value) for (shard, key), value in sorted(self.held.items())]

    def check(self, rule: str, *where: object, expected: list[Entry] | None = None) -> None:
        complaint, output = self.rig.attempt("dump", *where)
        self.note(rule, complaint, entries_of(output), expected or self.entries())

    def note(self, rule: str, complaint: str, found: list[Entry], expected: list[Entry]) -> None:
        self.rig.fact(rule, complaint=complaint, contents=digest(found), expected=digest(expected))

    def await_space(self, rule: str, seconds: float, ratio: float) -> None:
        live, nodes = sum(len(key + value) for _, key, value in self.entries()), self.rig.nodes
        comes_true(seconds, lambda: all(node.bytes_in(*DATA) <= ratio * live for node in nodes))
        for node in nodes:
            self.rig.fact(rule, live=live, after=node.bytes_in(*DATA), seconds=seconds)


def entries_of(dump: list[Json]) -> list[Entry]:
    return [(entry["shard"], entry["key"], entry["value"]) for entry in dump[1:]]


def trickle(rig: Rig) -> None:
    """Keeps the store from resting. It deletes an absent key in each shard, so contents stay."""
    client = Session(rig, "apply", *rig.target())
    for turn in count():
        if rig.stopping.wait(0.02):
            return
        client.ask({"ops": [{"op": "delete", "shard": turn % 8, "key": "absent"}]})


def space(scenario: Scenario, when: str) -> None:
    rig, store = scenario.rig, Contents(scenario)
    store.fill()
    settle(rig)  # So that only the removals can prompt a review.
    if when == "under load":
        rig.background(partial(trickle, rig))
    store.commit(list(store.removals()))
    if when == "under load":
        store.await_space("Space: comes back under load", DUE_UNDER_LOAD, 2)
    elif when == "after a crash":
        scenario.kill_all()
        scenario.heal()
        # Nothing absorbs a root until a commit has returned it, as the manual says.
        rig.run("apply", *rig.target(), given=[{"ops": []}])
        store.await_space("Space: comes back after a crash", DUE_AFTER_A_CRASH, 1.5)
    elif when == "after a crash, with no commit":
        # This commit's record shows that the removals were returned.
        store.commit([store.put(7, "last", 2)])
        scenario.kill_all()
        scenario.heal()
        store.await_space("Space: comes back after a crash", DUE_AFTER_A_CRASH, 1.5)
    else:
        store.await_space("Space: comes back at rest", DUE_AT_REST, 1.5)
    store.check("Space: what was not deleted stays", *rig.target())
    if when != "under load":
        rest(rig)


def rest(rig: Rig) -> None:
    """Outlasts every timer that the manual names."""

    def written() -> int:
        return sum(node.usage("io", "write_bytes") for node in rig.nodes)

    settle(rig)
    files, before = fingerprint(rig), written()
    sleep(65)
    changed = sorted(files ^ fingerprint(rig))
    rig.fact("Dirty only: a minute of rest after load", written=written() - before, changed=changed)


def oldest(rig: Rig, node: Node) -> int:
    """The `seq` that history starts after."""
    complaint, _ = rig.attempt("watch", "--dir", node.dir, "--from", 0, "--until", 1)
    found = re.search(r"too_old.* seq (\d+)", complaint)
    return int(found[1]) if found else 0


def history(scenario: Scenario) -> None:
    """Writes a third of the cap at a time, one commit to a record, and looks after each rest."""
    rig, store, node = scenario.rig, Contents(scenario), scenario.nodes[-1]
    cap, record = int(scenario.plan.history.removesuffix("MiB")) * MIB, 64 * 1024
    sent: list[Json] = []
    for _ in range(16):
        ops = [store.put(0, "k", record - 2048) for _ in range(cap // 3 // record)]
        sent += ops
        seq = store.commit(ops, "--in-flight", 1)
        wait_until("a checkpoint", lambda: not node.gauges()["replay_bytes"])
        sleep(2)
        start = oldest(rig, node)
        rig.fact("History: stays within its cap", cap=cap, kept=(seq - start) * record)
        if not start:
            continue
        rig.fact("History: is there up to its cap", cap=cap, kept=(seq - start) * record)
        for source in (["--dir", node.dir], rig.target()):
            complaint, output = rig.attempt("watch", *source, "--from", 0, "--no-follow")
            rig.fact("History: beyond it is too_old", complaint=complaint, output=output[:1])
        lines = rig.attempt("watch", "--dir", node.dir, "--from", start, "--no-follow")[1]
        rig.fact(
            "History: the feed gives all that is kept",
            feed=digest((line["seq"], "k", line["ops"][0]["value"]) for line in lines),
            expected=digest(
                (at, "k", op["value"]) for at, op in enumerate(sent[start:], start + 1)
            ),
        )


def stalled_dump(rig: Rig, node: Node) -> Process:
    """A dump whose output is not read, so that it stops with its pin held."""
    dump = rig.spawn("dump", "dump", "--dir", node.dir)
    assert dump.stdout
    dump.stdout.readline()
    return dump


def finish_dump(rig: Rig, dump: Process) -> tuple[str, list[Entry]]:
    output = dump.communicate(timeout=90)[0].split(b"\n")[:-1]
    complaint = (rig.home / "dump.log").read_text() if dump.returncode else ""
    if complaint and output and json.loads(output[-1]).get("error") == "incomplete":
        output.pop()
    return complaint, entries_of([{}, *map(json.loads, output)])


def pins(scenario: Scenario) -> None:
    """A dump and a backup read one root while everything in it is replaced and history expires."""
    rig, store, node = scenario.rig, Contents(scenario), scenario.nodes[0]
    seq, place = store.fill(), rig.home / "backups"
    pinned = store.entries()
    sleep(1.1)  # An observer may lag by a second.
    dump = stalled_dump(rig, node)
    slowly = ["--rate", "1MiB", "--jobs", 1]
    backup = Session(rig, "backup", "--dir", node.dir, "--to", place, *slowly)
    sleep(2)
    for _ in range(3):
        store.fill()
        rig.run("compact", *rig.target())
    rig.fact(
        "Pins: the readers outlast history and a compaction",
        pins=node.gauges()["pins"],
        pinned_seq=seq,
        oldest=oldest(rig, node),
        running=dump.poll() is None and backup.process.poll() is None,
    )
    scenario.kill_all()
    scenario.heal()
    store.commit(list(store.removals()))
    store.note("Pins: a slow dump is whole", *finish_dump(rig, dump), pinned)
    backup.process.wait(180)
    rig.run("restore", "--from", place, "--dir", rig.home / "first")
    store.check("Pins: a slow backup is whole", "--dir", rig.home / "first", expected=pinned)
    store.await_space("Space: comes back when a pin ends", DUE_AFTER_A_CRASH, 1.5)
    # The commits since the first are gone, so this one is made and yet exits with 1.
    complaint, _ = rig.attempt("backup", "--dir", node.dir, "--to", place)
    rig.fact("Backup: a gap in history is reported", complaint=complaint, output=[])
    rig.run("backup", "prune", "--from", place, "--keep", 1)
    rig.run("backup", "check", "--from", place)
    rig.run("restore", "--from", place, "--dir", rig.home / "second")
    store.check("Pins: a backup after a gap is whole", "--dir", rig.home / "second")


def ended_pin(scenario: Scenario) -> None:
    rig, store, node = scenario.rig, Contents(scenario), scenario.nodes[0]
    store.fill(keys=4000)
    pinned = store.entries()
    rig.run("compact", *rig.target())
    dump = stalled_dump(rig, node)
    store.fill(keys=4000)
    rig.run("compact", *rig.target())
    sleep(3)
    complaint, found = finish_dump(rig, dump)
    name = "Pins: past the cap, an error and no mixed data"
    rig.fact(name, complaint=complaint, is_prefix=found == pinned[: len(found)], read=len(found))


def damage(scenario: Scenario) -> None:
    """Flips one bit in the middle of the leader's largest table, with no copy of it in a cache."""
    rig, store = scenario.rig, Contents(scenario)
    store.fill(keys=300)
    rig.run("compact", *rig.target())
    node = scenario.by_role()[0]
    settle(rig)
    table = max(node.dir.glob("tables/*.table"), key=lambda path: path.stat().st_size)
    flip_a_bit(table, table.stat().st_size // 2)
    complaint, output = rig.attempt("verify", "--dir", node.dir)
    named = [line["file"] for line in output if "file" in line]
    rig.fact(
        "Damage: verify names the file",
        complaint=complaint,
        named=named,
        file=f"tables/{table.name}",
    )
    gets = [{"get": {"shard": shard, "key": key}} for shard, key, _ in store.entries()]
    results = rig.attempt("apply", *rig.target(), given=gets)[1]
    pairs = [pair for pair in zip(results, store.entries(), strict=True) if "error" not in pair[0]]
    wrong = [result for result, (_, _, value) in pairs if result["value"] != value]
    rig.fact("Damage: an error or the right value", wrong=wrong[:1], right=len(pairs) - len(wrong))
    if scenario.plan.replicas == 3:
        wait_until("the repair", lambda: not rig.attempt("verify", "--dir", node.dir)[0])
        scenario.heal()
        store.commit([store.put(0, "after", 2)])
        sleep(1.1)
        store.check("Damage: a peer repairs it", "--dir", node.dir)


def own_work(scenario: Scenario) -> None:
    """Half of a 128 MiB disk is live, and is rewritten. Then data fills it, and some is deleted."""
    rig, store = scenario.rig, Contents(scenario)

    def failures(ops: list[Json]) -> list[Json]:
        given = [{"ops": [op]} for op in ops]
        results = rig.attempt("apply", *rig.target(), "--in-flight", 64, given=given)[1]
        for op, result in zip(ops, results, strict=True):
            if "error" in result and op["op"] == "put":
                del store.held[op["shard"], op["key"]]
        return [result for result in results if "error" in result]

    def puts(keys: range) -> list[Json]:
        return [store.put(shard, f"{k:05}", 4000) for k in keys for shard in range(6)]

    for _ in range(5):
        rig.fact("Refused: rewrites never fill the disk", failures=failures(puts(range(2600)))[:3])
    rig.run("compact", *rig.target())
    for step in range(2600, 8000, 100):
        if refused := failures(puts(range(step, step + 100))):
            break
    rig.fact("Refused: data that fills the disk is refused", errors={r["error"] for r in refused})
    rest = {"op": "delete_range", "start": "01000", "end": None}
    store.held = {at: value for at, value in store.held.items() if at[1] < "01000"}
    deletes = failures([rest | {"shard": shard} for shard in range(6)])
    rig.tally.check("Refused: a full disk takes deletes", not deletes, deletes)
    wait_until("a put", lambda: not failures([store.put(7, "probe", 4000)]))
    again = failures(puts(range(1000, 2600)))
    rig.fact("Refused: a full store frees its space by itself", failures=again[:3])
    scenario.heal()
    store.check("Space: what was not deleted stays", *rig.target())


def budgets(scenario: Scenario) -> None:
    """Writes several times the memory budget to 4,096 shards, with 256 descriptors.

    The load waits for its answers. At a fixed rate its client would shed commits on a slow machine,
    and those errors cannot be told from the node's. So a last load, whose rate is fixed, counts
    only for its answers and the node's memory.
    """
    rig, node = scenario.rig, scenario.new_node()
    rig.nodes.append(node)
    node.start("--create", under=["prlimit", "--nofile=256"])
    scenario.heal()
    flood = ["--preload", 200_000, "--duration", "1s"]
    for load in [flood, flood, flood, ["--in-flight", 16, "--duration", "120s"]]:
        result = rig.run("bench", *rig.target(), "--workload", "even", "--peak", *load)[-1]
        counts = {field: result[field] for field in ("commits", "wrong", "errors")}
        rig.fact("Budgets: right answers with 256 descriptors", **counts)
    paced = ["--rate", 5000, "--duration", "30s"]
    result = rig.run("bench", *rig.target(), "--workload", "even", *paced)[-1]
    counts = {field: result[field] for field in ("commits", "wrong")}
    rig.fact("Budgets: right answers at a fixed rate", **counts)
    peak = node.peak_memory()
    rig.fact("Budgets: memory", peak=peak, budget=56 * MIB, stored=node.bytes_in(*DATA))


def plan(replicas: int, flags: str = "", history: str = "4MiB", shards: int = 8) -> Plan:
    return Plan(replicas, "folder", shards, flags, [], history=history)


STORIES: dict[str, Story] = {
    "space-rest": (partial(space, when="at rest"), plan(3)),
    "space-crash": (partial(space, when="after a crash"), plan(1)),
    "space-crash-idle": (partial(space, when="after a crash, with no commit"), plan(1)),
    "space-load": (partial(space, when="under load"), plan(1)),
    "history-lone": (history, plan(1, history="16MiB")),
    "history-three": (history, plan(3, history="8MiB")),
    "pins": (pins, plan(1, "--memory 16MiB")),
    "pins-ended": (ended_pin, plan(1, "--memory 16MiB --pin-cap 4MiB")),
    "damage-lone": (damage, plan(1)),
    "damage-three": (damage, plan(3)),
    "own-work-lone": (own_work, Plan(1, "tmpfs", 8, "--memory 16MiB", [])),
    "own-work-three": (own_work, Plan(3, "tmpfs", 8, "--memory 16MiB", [])),
    "budgets": (budgets, plan(1, "--memory 56MiB", shards=4096)),
}
