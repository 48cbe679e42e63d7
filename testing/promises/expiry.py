"""Deletions that nobody commits by hand: retention, with right and wrong clocks, and purges."""

import json
from datetime import datetime
from functools import partial
from hashlib import sha256
from itertools import pairwise
from math import inf
from time import monotonic, sleep, time

from actors import Session, watch
from machine import Rig, comes_true, wait_until
from model import Model, Roots, matches
from quiet import settle, touched_by_nodes
from record import DAY, Json, digest
from resources import Contents, entries_of, finish_dump, oldest, stalled_dump, trickle
from scenarios import SMALL, Plan, Scenario, Story

from harness.clock import Clock

# In seconds, by pattern. The shortest that matches wins.
AGES = {"c/*/m/": 6, "outbox/": 3, "c/": 3600}
KEYS = ["c/{c}/m/{n}", "c/{c}/m/edited", "outbox/{n}", "c/{c}/members/{n}", "c/{c}/draft/m/{n}"]
KEYS += ["outbox", "outbox0{n}", "x/c/{c}/m/{n}"]
# The manual allows 4% of the age or a few seconds, and the time that the machine was down.
LATE = 20


def age_of(key: str) -> float:
    return min((age for pattern, age in AGES.items() if matches(pattern, key)), default=inf)


def set_rule(rig: Rig, pattern: str, seconds: int) -> None:
    rig.run("retention", "set", *rig.target(), "--keys", pattern, "--after", f"{seconds}s")


def publish(rig: Rig) -> Json:
    """An expiry returns no root, so observers wait for a commit, and then up to a second."""
    receipt = rig.run("apply", *rig.target(), given=[{"ops": []}])[0]
    sleep(1.1)
    return receipt


def feed(rig: Rig, *source: object, start: int = 0) -> list[Json]:
    lines = rig.attempt("watch", *source, "--from", start, "--no-follow")[1]
    return [{"seq": line["seq"], "ops": line["ops"]} for line in lines if "ops" in line]


def retention(scenario: Scenario) -> None:
    """Writes keys of many kinds under rules, while nodes die and compact."""
    rig, store = scenario.rig, Contents(scenario)
    sent: dict[int, float] = {}
    roots: dict[int, str] = {}
    rig.background(lambda: watch(rig, None))
    client = Session(rig, "apply", *rig.target(), "--timeout", "80s")

    def write(seconds: float) -> None:
        deadline = monotonic() + seconds
        while monotonic() < deadline:
            c, n = rig.random.randrange(5), len(sent)
            keys = [key.format(c=c, n=n) for key in rig.random.sample(KEYS, 3)]
            ops, began = [store.put(rig.random.randrange(8), k, 1000) for k in keys], monotonic()
            receipt = client.ask({"ops": ops})
            sent[receipt["seq"]], roots[receipt["root_seq"]] = began, receipt["root"]
            sleep(0.01)

    write(2)
    for pattern, age in AGES.items():
        set_rule(rig, pattern, age)
    faults = [scenario.kill_one, scenario.compact, scenario.kill_all]
    for fault in faults + [scenario.emptied_disk] * (scenario.plan.replicas == 3):
        write(4)
        fault()
        scenario.heal()
    write(4)
    store.held = {at: value for at, value in store.held.items() if age_of(at[1]) > 60}
    comes_true(6 + LATE, lambda: entries_of(rig.run("dump", *rig.target())) == store.entries())
    store.check("Retention: due keys go, and the others stay", *rig.target())
    receipt = publish(rig)
    roots[receipt["root_seq"]] = receipt["root"]
    check_copies(rig, sent, roots)

    settle(rig)
    touched = touched_by_nodes(rig, lambda: sleep(8))
    rig.fact("Retention: an idle store with rules writes nothing", touched=touched)
    rig.run("retention", "remove", *rig.target(), "--keys", "outbox/")
    store.commit([store.put(shard, "outbox/kept", 2) for shard in range(8)])
    scenario.kill_all()
    scenario.heal()
    sleep(10)
    store.check("Retention: nothing expires under a removed rule", *rig.target())


def check_copies(rig: Rig, sent: dict[int, float], roots: dict[int, str]) -> None:
    """Replays the partition's feed. A key went no later than the line that says so arrived."""
    lines = [pair for followed in rig.record.feeds for pair in followed.lines]
    model, tree, recomputed = Model(8), Roots(8), {}
    for seq, (_, line) in enumerate(lines, 1):
        model.apply(line)
        tree.advance(seq, line["ops"])
        recomputed[seq] = tree.root()
    found = {seq: recomputed.get(seq) for seq in roots}
    rig.fact("Retention: the feed gives the roots", found=found, expected=roots)
    lives: dict[float, list[float]] = {}
    for (_, key), versions in model.versions.items():
        for (put, _), (gone, value) in pairwise(versions):
            if value is None:
                lives.setdefault(age_of(key), []).append(lines[gone - 1][0] - sent[put])
    for age, seconds in lives.items():
        name = "Retention: a key never goes early"
        rig.fact(name, age=age, youngest=min(seconds), gone=len(seconds))
    expected = [{"seq": line["seq"], "ops": line["ops"]} for _, line in lines]
    for node in rig.nodes:
        head, *_ = dump = rig.run("dump", "--dir", node.dir)
        rig.fact(
            "Retention: the feed gives the contents",
            found=(head["root"], digest(entries_of(dump))),
            expected=(tree.root(), digest(model.contents(len(lines)))),
        )
        start = oldest(rig, node)  # A copy that was fetched has no history from before that.
        own = feed(rig, "--dir", node.dir, start=start)
        name = "Retention: every copy has the same feed"
        rig.fact(name, found=summary(own), expected=summary(expected[start:]))


def summary(lines: list[Json]) -> str:
    return sha256(json.dumps(lines).encode()).hexdigest()


def clocks(scenario: Scenario) -> None:
    """The wall clock jumps by years, under rules, history and backups that are to last an hour."""
    rig = scenario.rig
    clock = Clock(rig.home)
    rig.environment |= clock.environment
    store, node, place = Contents(scenario), scenario.nodes[0], rig.home / "backups"
    set_rule(rig, "*", 3600)
    set_rule(rig, "brief/", 1)
    backups = []
    jumps = [(0, False), (400, False), (-400, False), (0, False), (800, True), (1200, False)]
    for turn, (days, restart) in enumerate(jumps):
        clock.shift(days * DAY)
        if restart:
            scenario.kill_all()
        scenario.heal()
        store.commit([store.put(n % 8, f"k/{turn}/{n}", 20_000) for n in range(100)])
        # Its expiry shows that the rules were looked at since the jump.
        rig.run("put", *rig.target(), "--shard", 7, "brief/key", "v")
        get = ["get", *rig.target(), "--shard", 7, "brief/key"]
        wait_until("an expiry", lambda: rig.run(*get)[0]["value"] is None)  # noqa: B023
        seq = publish(rig)["seq"]
        wait_until("a checkpoint", lambda: not node.gauges()["replay_bytes"])
        store.check("Clocks: no key expires early", *rig.target())
        for copy in rig.nodes:
            found = [line["seq"] for line in feed(rig, "--dir", copy.dir)]
            rig.fact("Clocks: no history expires early", found=found, expected=[*range(1, seq + 1)])
        backups.append(rig.run("backup", "--dir", node.dir, "--to", place)[0]["backup"])
        rig.run("backup", "prune", "--from", place, "--keep-within", "1h")
        kept = [line["backup"] for line in rig.run("backup", "list", "--from", place)]
        rig.fact("Clocks: no backup is pruned early", found=kept, expected=[*backups])
    last = rig.run("watch", *rig.target(), "--from", seq - 1, "--no-follow")[-1]
    ahead = datetime.fromisoformat(last["time"]).timestamp() - time()
    rig.fact("Clocks: the node's clock was wrong", ahead=ahead)


def purge(scenario: Scenario) -> None:
    """Each secret is in a table, a log and history. It is deleted in another way each time."""
    rig, store = scenario.rig, Contents(scenario)
    store.fill(keys=100)

    def holders(secret: str) -> list[str]:
        """Compression could break up one piece of it, but not all four."""
        pieces = [secret[at : at + 16] for at in range(0, 64, 16)]
        return sorted({f for node in rig.nodes for p in pieces for f in node.files_with(p)})

    def plant() -> str:
        put = store.put(3, "secret/1", 64)
        store.commit([put])
        rig.run("compact", *rig.target())
        store.commit([put | {"key": "secret/2"}])
        del store.held[3, "secret/1"]
        sleep(1.1)  # An observer may lag by a second.
        return str(put["value"])

    def erase(secret: str, rule: str, *flags: object, before: list[str] | None = None) -> None:
        before = holders(secret) if before is None else before
        complaint, _ = rig.attempt("compact", *rig.target(), "--purge", *flags)
        rig.fact(rule, before=before, complaint=complaint, after=holders(secret))

    done, hindered = "Purge: no file has the value", "Purge: it fails while a file has the value"
    deletes = [{"op": "delete", "shard": 3, "key": f"secret/{n}"} for n in (1, 2)]
    span = {"op": "delete_range", "shard": 3, "start": "secret/", "end": "secret0"}
    expire = {"op": "expire", "shard": 3, "keys": "secret/", "before_seq": 10**9}
    for ops, flags in ((deletes, ["--shard", 3]), ([span], []), ([expire], ["--shard", 3])):
        secret = plant()
        store.commit(ops)
        erase(secret, done, *flags)

    secret = plant()
    dump = stalled_dump(rig, rig.nodes[-1])
    store.commit(deletes)
    erase(secret, hindered)
    finish_dump(rig, dump)
    rig.background(partial(trickle, rig))
    secret = plant()
    store.commit(deletes)
    erase(secret, done)
    if scenario.plan.replicas == 3:
        secret, away = plant(), scenario.by_role()[-1]
        away.stop()
        store.commit(deletes)
        erase(secret, hindered)
        kept = holders(secret)  # Its peers are purged, so it returns by an image without the value.
        away.start()
        scenario.heal()
        erase(secret, done, before=kept)

        secret, away = plant(), scenario.by_role()[-1]  # This one returns by a replay, and has it.
        away.stop()
        store.commit(deletes)
        away.start()
        scenario.heal()
        erase(secret, done)
    scenario.kill_all()
    scenario.heal()
    store.check("Purge: the rest stays", *rig.target())


def plan(replicas: int, history: str = "256MiB") -> Plan:
    return Plan(replicas, "folder", 8, SMALL, [], history=history)


STORIES: dict[str, Story] = {
    "retention-lone": (retention, plan(1)),
    "retention-three": (retention, plan(3)),
    "clocks-lone": (clocks, plan(1, "1h,256MiB")),
    "clocks-three": (clocks, plan(3, "1h,256MiB")),
    "purge-lone": (purge, plan(1)),
    "purge-three": (purge, plan(3)),
}
