"""Requests that an `AsyncClient` is given faster than it can send them."""

import asyncio
import random
import threading

import pytest

from conftest import serve_proxy
from meddler import COUNT, Meddler, hang
from shardroot import AsyncClient, Unavailable
from shardroot._cluster import Cluster
from shardroot._routing import Router
from shardroot._transport import Sleep
from world import ADDR, World

TURNS = 2


@pytest.fixture
def proxy(node, monkeypatch):
    monkeypatch.setattr("shardroot._asyncio.TURNS", TURNS, raising=False)
    monkeypatch.setattr("shardroot._patience.FIRST_TRY_SECONDS", 60)
    yield from serve_proxy(Meddler, node, threads=32)


def test_a_burst_of_reads_goes_a_few_at_a_time_and_holds_up_no_commit(proxy):
    arrived, go_on = threading.Semaphore(0), threading.Event()
    proxy.once["Read"] = [
        lambda forward, _: arrived.release() or (go_on.wait(60) and forward())
    ] * 20

    async def check():
        async with AsyncClient(proxy.addr, timeout=60) as client:
            await client.commit(COUNT)
            gets = [asyncio.create_task(client.get(0, "n")) for _ in range(20)]
            for _ in range(TURNS):
                await asyncio.to_thread(arrived.acquire)
            await client.commit(COUNT)
            under_way = 20 - len(proxy.once["Read"])
            # One that was under way, and one that waited.
            gets.pop(0).cancel()
            gets.pop().cancel()
            go_on.set()
            assert [found.value for found in await asyncio.gather(*gets)] == [b"2"] * 18
            assert under_way == TURNS

    asyncio.run(check())


def test_the_wait_for_a_turn_counts_toward_the_timeout(proxy):
    proxy.once["Read"] = [hang] * 100

    async def check():
        async with AsyncClient(proxy.addr, timeout=1) as client:
            gets = asyncio.gather(*(client.get(0, "n") for _ in range(500)), return_exceptions=True)
            assert {type(error) for error in await asyncio.wait_for(gets, 60)} == {Unavailable}

    asyncio.run(check())


def test_no_turn_goes_to_a_request_with_less_time_left_than_answers_take(monkeypatch):
    monkeypatch.setattr("shardroot._routing.time", world := World(random.Random(0)))
    monkeypatch.setattr("shardroot._patience.time", world)
    router = Router(Cluster([ADDR], 30), 0)

    def wait_after(seconds):
        def attempt(*_):
            yield Sleep(seconds)

        world.drive(router.ask(attempt, True), lambda _: None)
        world.run()
        return next(router.ask(attempt, True)).seconds

    assert [wait_after(it) for it in (0, 3, 20, 0)] == pytest.approx([29, 24, 15, 29])
