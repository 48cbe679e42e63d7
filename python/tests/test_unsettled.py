"""How later commits settle one that was given up."""

import asyncio
import threading
from contextlib import suppress
from functools import partial

import grpc
import pytest

from conftest import eventually, serve_proxy
from meddler import LARGE, Meddler, hang, try_to_count, with_trailers
from shardroot import AsyncClient, Commit, Conflict, Identity, Refused, Unavailable, Unknown
from shardroot._routing import Route
from shardroot._transport import Failure
from shardroot.v1 import node_pb2


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Meddler, node, threads=16)


def give_up(client, proxy, identities):
    proxy.once["Commit"] = [hang] * 100
    for identity in identities:
        with pytest.raises(Unknown):
            client.commit(LARGE, identity)


def hold_uploads(proxy):
    """Gives the large commits that have come, and the event that lets them through."""
    uploads, arrive = [], threading.Event()

    def hold_large(forward, _):
        if len(forward.args[0]) > 100_000:
            uploads.append(forward)
            arrive.wait(60)
        return forward()

    proxy.once["Commit"] = [hold_large] * 1000
    return uploads, arrive


@pytest.mark.parametrize("numbers", [[1, 1, 1], [1, 2, 3]])
def test_large_commits_are_sent_again_one_at_a_time_and_once_for_each_identity(
    proxy, connect, numbers
):
    client = connect(proxy.addr, timeout=1)
    eventually(partial(try_to_count, client))
    give_up(client, proxy, [Identity("me", number) for number in numbers])
    uploads, arrive = hold_uploads(proxy)
    assert not any(try_to_count(client) for _ in range(4))
    under_way = len(eventually(lambda: uploads))
    arrive.set()
    eventually(partial(try_to_count, client))
    assert (under_way, len(uploads)) == (1, len(set(numbers)))


def test_an_upload_on_a_dead_connection_starts_again_with_more_time(proxy, connect, monkeypatch):
    monkeypatch.setattr("shardroot._commits.FIRST_UPLOAD_SECONDS", 2, raising=False)
    client, limits = connect(proxy.addr, timeout=1), []
    eventually(partial(try_to_count, client))
    give_up(client, proxy, [Identity("me", 1)])

    def note(handle, forward, context):
        limits.append(context.time_remaining())
        return handle(forward, context)

    proxy.once["Commit"] = [partial(note, hang), partial(note, lambda forward, _: forward())]
    eventually(partial(try_to_count, client), 30)
    assert limits[0] < 3 < limits[1]


@pytest.mark.parametrize("later", [None, Identity("b", 1)])
@pytest.mark.parametrize("earlier", [None, Identity("a", 1)])
def test_a_commit_is_settled_first_from_the_moment_that_its_task_is_cancelled(
    proxy, loop, monkeypatch, earlier, later
):
    # Nothing that the later commit waits for must give the cancelled task a turn.
    monkeypatch.setattr("shardroot._routing.ROUTE_SECONDS", 60)
    arrived, held = threading.Event(), []

    def hold(forward, context):
        held.append(forward.func.future)
        held.append(forward.args[0])
        arrived.set()
        return hang(forward, context)

    async def check():
        async with AsyncClient(proxy.addr) as client:
            proxy.once["Commit"] = [hold]
            old = asyncio.create_task(client.commit(Commit().put(0, "k", "old"), earlier))
            await asyncio.to_thread(arrived.wait, 60)
            old.cancel()
            await client.commit(Commit().put(0, "k", "new"), later)
            send, request = held
            await asyncio.to_thread(send(request).exception)
            assert (await client.get(0, "k")).value == b"new"

    asyncio.run_coroutine_threadsafe(check(), loop).result()


@pytest.mark.parametrize(
    "steps",
    [
        "restart later",
        "later restart",
        "conflict restart later restart",
        "void restart later",
        "refusal restart later",
        "refusal later restart",
    ],
)
def test_finding_out_applies_no_commit_behind_a_later_one(node, proxy, connect, steps):
    client, earlier = connect(proxy.addr, timeout=1), Commit().put(0, "k", "earlier")
    eventually(partial(try_to_count, client))
    proxy.once["Commit"] = [hang] * 100
    with pytest.raises(Unknown) as unknown:
        client.commit(earlier)
    proxy.once["Commit"] = [with_trailers] * 1000

    def disk_error(_, context):
        context.set_trailing_metadata(
            [("shardroot-error", "refused"), ("shardroot-cause", "disk_error")]
        )
        context.abort(grpc.StatusCode.FAILED_PRECONDITION, "a batch before it failed")

    def is_decided(commit):
        with suppress(Refused, Unknown):
            with suppress(Conflict):
                client.commit(commit)
            return True

    commits = {
        "later": Commit().put(0, "k", "later"),
        "conflict": Commit().if_present(0, "absent"),
        "void": Commit(skip_unchanged=True).delete(0, "absent"),
    }
    for step in steps.split():
        if step == "restart":
            node.stop()
            node.start()
        elif step == "refusal":
            proxy.once["Commit"].insert(0, disk_error)
            while disk_error in proxy.once["Commit"]:
                is_decided(commits["conflict"])
        else:
            eventually(partial(is_decided, commits[step]))
    other = connect(node.addr)
    with pytest.raises(Refused, match="moved past"):
        other.commit(earlier, unknown.value.identity)
    assert other.get(0, "k").value == b"later"


def test_a_try_at_a_deposed_leader_fences_off_no_earlier_one(proxy, connect):
    def in_term(term):
        def locate(forward, _):
            info = node_pb2.NodeInfo.FromString(forward())
            info.term, info.fence = term, info.fence ^ (term != 5)
            return info.SerializeToString()

        return [locate] * 1000

    def hold(forward, context):
        held.append(forward)
        proxy.once["Locate"] = in_term(4)
        context.abort(grpc.StatusCode.UNAVAILABLE, "it is on its way")

    client, held, proxy.once["Locate"] = connect(proxy.addr, timeout=3), [], in_term(5)
    eventually(partial(try_to_count, client))
    proxy.once["Commit"] = [hold, *[with_trailers] * 1000]
    with pytest.raises(Unknown):
        client.commit(Commit().put(0, "k", "earlier"), Identity("a", 1))
    proxy.once["Locate"] = in_term(5)
    eventually(partial(try_to_count, client))
    client.commit(Commit().put(0, "k", "later"))
    held[0]()
    assert client.get(0, "k").value == b"later"


def test_an_answer_that_was_asked_for_earlier_fences_nothing_off():
    def route(fence, asked_at, answered_at):
        return Route("db1:7400", node_pb2.NodeInfo(fence=fence), asked_at, answered_at)

    sent = route(2, 10, 11)
    assert route(3, 12, 13).fences_off(sent)
    assert not route(1, 9, 13).fences_off(sent)


def test_finding_out_about_one_commit_of_a_group_frees_no_other(node, monkeypatch):
    earlier, check = Commit().put(0, "k", "earlier"), Commit().if_present(1, "absent")

    def lose(self, *_):
        yield from ()
        raise Failure("it was lost", grpc.StatusCode.UNAVAILABLE, {})

    async def run():
        async with AsyncClient(node.addr, timeout=3) as client:
            await client.info()
            with monkeypatch.context() as patch:
                patch.setattr("shardroot._commits.Saving._send_many", lose)
                commits = map(client.commit, (earlier, check))
                first, second = await asyncio.gather(*commits, return_exceptions=True)
            with pytest.raises(Conflict):
                await client.commit(check, second.identity)
            node.stop()
            node.start()
            await client.commit(Commit().put(0, "k", "later"))
            with pytest.raises(Refused, match="moved past"):
                await client.commit(earlier, first.identity)

    asyncio.run(run())


def test_finding_out_undoes_no_later_commit_that_changed_nothing(node, proxy, connect):
    client, earlier = connect(proxy.addr, timeout=3), Commit().put(0, "k", "earlier")
    eventually(partial(try_to_count, client))
    proxy.once["Commit"] = [hang] * 100
    with pytest.raises(Unknown) as unknown:
        client.commit(earlier)
    proxy.once["Commit"] = [with_trailers] * 1000
    client.commit(Commit(skip_unchanged=True).delete(0, "k"))
    node.stop()
    node.start()

    def is_back():
        with suppress(Unavailable):
            return client.info()

    proxy.once["Locate"], proxy.once["Read"] = [with_trailers] * 1000, [with_trailers] * 1000
    eventually(is_back)
    with pytest.raises(Refused, match="moved past"):
        client.commit(earlier, unknown.value.identity)
