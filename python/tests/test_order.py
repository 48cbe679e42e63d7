"""Commits through lost and late messages, cancellations and crashes, judged by the change feed."""

import asyncio
import os
import random
import threading
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from math import inf

import grpc
import pytest

from conftest import serve_proxy
from meddler import Meddler, lose, lose_reply
from shardroot import AsyncClient, Client, Commit, Conflict, Identity, Receipt, Refused, Unknown

SEEDS, TIMEOUT = int(os.environ.get("ORDER_SEEDS", 8)), 0.3


@dataclass
class Made:
    """A commit, and what its caller knows."""

    identity: Identity | None
    began: int
    ended: float = inf
    outcome: object = None
    # Who has sent it again, to find out.
    asked_by: object = None
    is_void: bool = False


class Network:
    """The proxy's handler of every commit."""

    def __init__(self, rng):
        self.rng, self.loss, self.late = rng, 0, []

    def __call__(self, forward, context):
        def deliver():
            with suppress(grpc.RpcError):
                forward()

        if self.rng.random() >= self.loss:
            return forward()
        if self.rng.random() < 0.2:
            self.late.append(timer := threading.Timer(self.rng.uniform(0, 5 * TIMEOUT), deliver))
            timer.start()
        return self.rng.choice([lose, lose, lose_reply])(forward, context)


class Callers:
    def __init__(self, rng, addr):
        self.rng, self.made, self.steps, self.found = rng, {}, count(), Counter()
        self.client, self.other = (AsyncClient(addr, timeout=TIMEOUT) for _ in range(2))

    async def commit(self):
        rng, key = self.rng, b"%d" % len(self.made)
        made = self.made[key] = Made(Identity(key, 1) if rng.random() < 0.2 else None, 0)
        made.began, made.is_void = next(self.steps), rng.random() < 0.3
        is_guarded = rng.random() < 0.3
        if made.identity and (made.is_void or is_guarded):
            made.identity = Identity(key, 1, born=self.fence)
        commit = Commit(skip_unchanged=not made.identity or made.identity.born is not None)
        commit.delete(0, key) if made.is_void else commit.put(0, key, "").add(0, "n", 1)
        if is_guarded:
            commit.if_present(0, b"%d" % (len(self.made) + rng.randint(-5, 5)))
        with suppress(TimeoutError):
            async with asyncio.timeout(rng.uniform(0, TIMEOUT) if rng.random() < 0.2 else None):
                made.outcome = await outcome(self.client, commit, made.identity)
        made.ended = next(self.steps)
        while isinstance(made.outcome, Unknown) and rng.random() < 0.8:
            await asyncio.sleep(rng.uniform(0, 3 * TIMEOUT))
            made.asked_by = made.asked_by or rng.choice([self.client, self.other])
            made.outcome = await outcome(made.asked_by, commit, made.outcome.identity)
            self.found[type(made.outcome)] += 1

    def may_pass(self, earlier, later):
        """The exceptions that the manual makes."""
        # It may be the other client's call that ran it, and that client knows of no earlier commit.
        return later.asked_by is self.other and (later.identity or earlier.asked_by is self.other)


async def outcome(client, commit, identity):
    try:
        return await client.commit(commit, identity)
    except (Conflict, Refused, Unknown) as error:
        return error


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Meddler, node, threads=16)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_commit_applies_once_as_its_caller_is_told_and_never_behind_a_later_one(
    node, proxy, seed
):
    rng = random.Random(seed)
    callers, network, tasks = Callers(rng, proxy.addr), Network(rng), []
    proxy.once["Commit"] = [network] * 100_000

    def learn_fence():
        with Client(node.addr) as client:
            callers.fence = client.info().fence

    learn_fence()

    async def call():
        while not await asyncio.sleep(rng.uniform(0, 0.03)):
            tasks.append(asyncio.create_task(callers.commit()))

    async def play():
        calling = asyncio.create_task(call())
        # Until finding out has had each of its four results.
        for spell in count():
            if spell >= 30 and len(callers.found) == 4:
                break
            assert spell < 600, callers.found
            network.loss = rng.choice([0, 0, 0.3, 0.8, 1])
            if rng.random() < 0.15:
                await asyncio.to_thread(lambda: (node.stop(), node.start(), learn_fence()))
            await asyncio.sleep(rng.uniform(0, 3 * TIMEOUT))
        network.loss = 0
        calling.cancel()
        await asyncio.gather(*tasks)

    asyncio.run(play())
    for timer in network.late:
        timer.join()
    with Client(node.addr) as client:
        head, feed, applied = client.commit(Commit()).seq, client.watch(0), []
        while len(applied) < head:
            applied += [change.ops[0].key for change in next(feed).changes]
    seqs = {key: seq for seq, key in enumerate(applied, 1)}
    assert len(seqs) == len(applied) > 0

    ran = [(seq, callers.made[key]) for key, seq in seqs.items()]
    for key, made in callers.made.items():
        if isinstance(made.outcome, Receipt) and made.is_void:
            ran.append((made.outcome.seq, made))
        elif isinstance(made.outcome, Receipt | Conflict | Refused):
            assert seqs.get(key) == getattr(made.outcome, "seq", None), made
    for key, seq in seqs.items():
        earlier = callers.made[key]
        for later in (it for at, it in ran if at < seq and earlier.ended < it.began):
            assert callers.may_pass(earlier, later), (earlier, later)
