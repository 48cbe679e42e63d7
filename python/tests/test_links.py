"""Requests get through, though connections garble, fall silent, die or are slow to open."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import takewhile

import grpc
import pytest

from conftest import serve_proxy
from meddler import COUNT, Meddler
from shardroot import Commit

from harness.proxy import Proxy, dial, tell_nobody


@pytest.fixture
def meddler(node):
    yield from serve_proxy(Meddler, node, threads=8)


@pytest.fixture
def proxy(node):
    """The connections in its `dead` carry nothing more, and nobody is told."""

    def carry(link, chunks):
        return takewhile(lambda _: link not in proxy.dead, chunks)

    with closing(Proxy(node.addr, carry, carry, ending=tell_nobody, no_delay=True)) as proxy:
        proxy.dead = set()
        yield proxy


def garble_commits(meddler):
    """For good, on each connection that has been used so far."""
    bad = {peer for _, peer in meddler.peers}

    def garble(forward, context):
        if context.peer() in bad:
            context.abort(grpc.StatusCode.UNKNOWN, "no status")
        return forward()

    meddler.once["Commit"] = [garble] * 100_000


def test_a_connection_that_garbles_is_replaced(meddler, connect):
    client = connect(meddler.addr)
    client.commit(COUNT)
    garble_commits(meddler)
    assert client.commit(COUNT).seq == 2
    first, *_, last = [peer for name, peer in meddler.peers if name == "Commit"]
    assert first != last


def test_a_connection_that_was_given_up_stays_open_for_its_calls(meddler, connect):
    client, arrived, replaced = connect(meddler.addr), threading.Event(), threading.Event()
    client.commit(COUNT)
    meddler.once["Read"] = [lambda forward, _: arrived.set() or (replaced.wait(60) and forward())]
    with ThreadPoolExecutor() as pool:
        read = pool.submit(client.get, 0, "n")
        assert arrived.wait(60)
        garble_commits(meddler)
        client.commit(COUNT)
        replaced.set()
        assert read.result().value == b"2"
    assert [name for name, _ in meddler.peers].count("Read") == 1


def test_a_connection_that_is_slow_to_open_gets_its_time(node, proxy, connect):
    proxy.to = lambda _: time.sleep(2.5) or dial(node.addr)
    client = connect(proxy.addr)
    assert client.commit(COUNT).seq == 1
    assert next(client.watch(0)).cursor


def test_a_silent_connection_is_kept_until_a_new_one_answers(proxy, connect):
    def stall(_, chunks):
        for data in chunks:
            time.sleep(2 * (b"late" in data))
            yield data

    proxy.up = stall
    client = connect(proxy.addr)
    client.commit(COUNT)
    # As without a name server, no new connection gets anywhere.
    proxy.to = lambda _: None
    assert client.commit(Commit().put(0, "k", "late")).seq == 2


def test_connections_that_stay_silent_do_not_use_up_a_request(node, proxy, connect):
    client = connect(proxy.addr)
    # The second time it must be no slower to give them up.
    for seq in 1, 3:
        assert client.commit(COUNT).seq == seq
        good = len(proxy.links) + 1
        proxy.to = lambda link, good=good: dial(node.addr) if link.number >= good else None
        proxy.dead.update(proxy.links)
        assert client.commit(COUNT).seq == seq + 1


def test_a_feed_opens_though_its_first_two_connections_never_do(node, proxy, connect):
    client = connect(proxy.addr)
    client.commit(COUNT)
    good = len(proxy.links) + 2
    proxy.to = lambda link: dial(node.addr) if link.number >= good else None
    assert next(client.watch(0)).cursor
    assert len(proxy.links) > good
