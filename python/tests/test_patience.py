"""How long a request tries, and what it says when it gives up."""

import time

import grpc
import pytest

from conftest import serve_proxy
from meddler import Meddler, hang
from shardroot import Denied, Unavailable
from shardroot._cluster import Cluster
from shardroot._patience import Patience
from shardroot._transport import Failure, Redial


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Meddler, node, threads=8)


@pytest.fixture
def other(node):
    yield from serve_proxy(Meddler, node, threads=8)


def test_a_first_try_on_a_long_link_has_time_for_a_new_connection(proxy, connect):
    def note(forward, context):
        limits.append(context.time_remaining())
        return forward()

    limits, proxy.once["Read"] = [], [note]
    proxy.once["Locate"] = [lambda forward, _: time.sleep(0.8) or forward()] * 100
    connect(proxy.addr).get(0, "n")
    assert limits[0] > 1.5


def test_neither_silence_nor_a_slow_read_counts_as_a_round_trip(proxy, connect, monkeypatch):
    def slowly(forward, _):
        before.append(len(noted))
        time.sleep(0.5)
        return forward()

    noted, before = [], []
    monkeypatch.setattr(Patience, "note_round_trip", lambda _, seconds: noted.append(seconds))
    proxy.once["Locate"] = [hang] * 100
    with pytest.raises(Unavailable):
        connect(proxy.addr, timeout=1.5).get(0, "n")
    assert not noted
    proxy.once["Locate"], proxy.once["Read"] = [], [slowly] * 100
    connect(proxy.addr).get(0, "n")
    assert len(noted) == before[-1] > 0


def test_one_slow_answer_lengthens_no_try_and_two_only_up_to_a_limit():
    firsts = [Patience(30, trips).timeout("db1:7400") for trips in ([], [0.01, 9], [9, 9])]
    assert firsts == [1, 1, 16]


@pytest.mark.parametrize(("round_trip", "steps"), [(0.01, [Redial("db1:7400", True)]), (2, [])])
def test_a_try_that_turns_out_too_short_for_its_link_keeps_the_connection(round_trip, steps):
    trips, addr = [], "db1:7400"
    early, other = Patience(30, trips), Patience(30, trips)
    early.timeout(addr)
    other.note_round_trip(round_trip)
    assert list(Cluster(addr, 30).note_failure(addr, Failure.silence(1), early)) == steps


def test_a_denial_that_is_over_fails_no_later_request(proxy, other, connect, monkeypatch):
    def deny(_, context):
        context.abort(grpc.StatusCode.PERMISSION_DENIED, "no")

    # The order of the addresses is then that of their failures.
    monkeypatch.setattr("shardroot._routing.Router.refresh", lambda _: iter(()))
    client = connect([other.addr, proxy.addr], partition=0)
    other.once["Locate"], proxy.once["Locate"] = [deny] * 100, [deny] * 100
    with pytest.raises(Denied):
        client.get(0, "n")
    proxy.once.clear()
    assert client.get(0, "n") is None


def test_a_timeout_gives_no_empty_reason(proxy, connect):
    proxy.once["Read"] = [hang] * 100
    with pytest.raises(Unavailable) as error:
        connect(proxy.addr, timeout=2).get(0, "n")
    assert ": ;" not in str(error.value)
