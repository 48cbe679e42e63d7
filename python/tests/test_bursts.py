"""Requests that an `AsyncClient` is given faster than it can send them."""

import asyncio
import threading

import pytest

from conftest import serve_proxy
from meddler import COUNT, Meddler, hang
from shardroot import AsyncClient, Unavailable


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Meddler, node, threads=32)


def test_a_burst_of_reads_holds_up_no_commit(proxy):
    arrived, go_on = threading.Semaphore(0), threading.Event()
    proxy.once["Read"] = [
        lambda forward, _: arrived.release() or (go_on.wait(60) and forward())
    ] * 20

    async def check():
        async with AsyncClient(proxy.addr, timeout=60) as client:
            await client.commit(COUNT)
            gets = [asyncio.create_task(client.get(0, "n")) for _ in range(20)]
            await asyncio.to_thread(arrived.acquire)
            await client.commit(COUNT)
            # One that was under way, and one that waited.
            gets.pop(0).cancel()
            gets.pop().cancel()
            go_on.set()
            assert [found.value for found in await asyncio.gather(*gets)] == [b"2"] * 18

    asyncio.run(check())


def test_the_wait_behind_other_reads_counts_toward_the_timeout(proxy):
    proxy.once["Read"] = [hang] * 100

    async def check():
        async with AsyncClient(proxy.addr, timeout=1) as client:
            gets = asyncio.gather(*(client.get(0, "n") for _ in range(500)), return_exceptions=True)
            assert {type(error) for error in await asyncio.wait_for(gets, 60)} == {Unavailable}

    asyncio.run(check())
