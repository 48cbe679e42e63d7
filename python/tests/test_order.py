"""The invariant of `_commits.py`, through lost answers, restarts and elections on a model."""

import os
import random
from collections import Counter
from dataclasses import dataclass
from functools import partial
from itertools import count
from math import inf

import pytest

from shardroot import Commit, Conflict, Identity, Receipt, Refused, Unknown
from shardroot._operations import Partition
from world import ADDR, World

SEEDS = int(os.environ.get("ORDER_SEEDS", 1000))


@dataclass
class Made:
    """A commit, and what its caller knows."""

    key: bytes
    commit: Commit
    identity: Identity | None
    began: int
    ended: float = inf
    outcome: object = None
    # Who has sent it again, to find out.
    asked_by: object = None


class Callers:
    def __init__(self, world):
        self.world, self.rng, self.made, self.steps = world, world.rng, [], count()
        self.client, self.other = Partition(ADDR, 0, 2), Partition(ADDR, 0, 2)

    def commit(self, named=0.2, cancelled=0.2):
        rng, name = self.rng, f"own{len(self.made)}"
        identity = Identity(name, 1) if rng.random() < named else None
        group, members = self.client.group(identity), []
        for _ in range(1 if identity else rng.choice([1, 1, 2, 3])):
            key = b"%d" % len(self.made)
            commit = Commit(skip_unchanged=rng.random() < 0.4).put(0, key, "")
            group.add(commit.if_absent(0, "k") if rng.random() < 0.3 else commit)
            members.append(Made(key, commit, identity, next(self.steps)))
            self.made.append(members[-1])

        def finish(outcomes):
            for made, outcome in zip(members, outcomes, strict=True):
                self.hear(made, outcome) if made.ended == inf else None

        def cancel(at):
            if members[at].ended == inf:
                group.withdraw(at)
                members[at].ended = next(self.steps)
                operation.close() if identity else None

        self.world.drive(operation := group.run(), finish)
        if rng.random() < cancelled:
            self.world.after(rng.uniform(0, 1.5), partial(cancel, rng.randrange(len(members))))

    def hear(self, made, outcome):
        made.outcome, made.ended = outcome, min(made.ended, next(self.steps))
        if isinstance(outcome, Unknown) and self.rng.random() < 0.8:
            self.world.after(self.rng.uniform(0, 15), partial(self.find_out, made))

    def find_out(self, made):
        made.asked_by = made.asked_by or self.rng.choice([self.client, self.other])
        group = made.asked_by.group(made.outcome.identity)
        group.add(made.commit)
        self.world.drive(group.run(), lambda outcomes: self.hear(made, *outcomes))


def spread_out(world, callers, rng):
    for _ in range(12):
        world.after(rng.uniform(0, 30), callers.commit)
    for _ in range(5):
        world.after(rng.uniform(0, 40), partial(world.store.restart, rng.random() < 0.5))
    for at in range(0, 40, 4):
        world.after(at, partial(setattr, world, "loss", rng.choice([0, 0, 0.3, 0.8])))


def around_restarts(world, callers, rng):
    """Several calls look for the leader at once, and hear of it from before and after a restart."""
    world.locate_seconds, world.loss = 0.4, 0.4
    for at in 1, 21:
        world.after(at, partial(world.store.restart, rng.random() < 0.5))
        for _ in range(5):
            world.after(at + rng.uniform(-0.6, 0.6), partial(callers.commit, 0.9, 0.9))
        for _ in range(3):
            world.after(at + rng.uniform(0.5, 4), callers.commit)


def play(plan, seed, monkeypatch):
    world = World(rng := random.Random(seed))
    monkeypatch.setattr("shardroot._commits.random", rng)
    monkeypatch.setattr("shardroot._patience.random", rng)
    for module in "cluster", "commits", "patience", "routing":
        monkeypatch.setattr(f"shardroot._{module}.time", world)
    plan(world, callers := Callers(world), rng)
    world.after(40, partial(setattr, world, "loss", 0))
    world.run()
    return callers


def may_pass(earlier, later, callers):
    """The exceptions that the manual makes."""
    if earlier.identity and earlier.asked_by:
        return True
    # It may be the other client's call that ran it, and that client knows of no earlier commit.
    return later.asked_by is callers.other and (later.identity or earlier.asked_by is callers.other)


@pytest.mark.parametrize("plan", [spread_out, around_restarts])
def test_a_commit_applies_once_as_its_caller_is_told_and_never_behind_a_later_one(
    plan, monkeypatch
):
    seen = Counter()
    for seed in range(SEEDS):
        callers = play(plan, seed, monkeypatch)
        by_key, ran = {made.key: made for made in callers.made}, callers.world.store.ran
        applied = [key for key, changed in ran if changed]
        assert len(set(applied)) == len(applied), seed
        for made in callers.made:
            if isinstance(made.outcome, Receipt) and not made.commit.message.skip_unchanged:
                assert applied.index(made.key) + 1 == made.outcome.seq, seed
            elif isinstance(made.outcome, Conflict | Refused):
                assert made.key not in applied, seed
            seen[type(made.outcome), bool(made.asked_by)] += 1
        for at, (key, _) in filter(lambda it: it[1][1], enumerate(ran)):
            for later in (by_key[key] for key, _ in ran[:at]):
                is_in_order = by_key[key].ended > later.began
                assert is_in_order or may_pass(by_key[key], later, callers), (seed, key)
    # Finding out has had each of its results.
    assert all(seen[kind, True] for kind in (Receipt, Conflict, Refused, Unknown))
