"""How later commits settle one that was given up."""

import asyncio
import threading
from contextlib import suppress
from functools import partial

import grpc
import pytest

from conftest import eventually, serve_proxy
from meddler import LARGE, Meddler, hang, lose, try_to_count
from shardroot import AsyncClient, Commit, Conflict, Identity, Refused, Unavailable, Unknown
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
    # The later two were never sent.
    assert (under_way, len(uploads)) == (1, 1)


@pytest.mark.parametrize("later", [None, Identity("b", 1)])
@pytest.mark.parametrize("earlier", [None, Identity("a", 1)])
def test_a_commit_is_settled_first_from_the_moment_that_its_task_is_cancelled(
    proxy, loop, earlier, later
):
    arrived, cancelled, held = threading.Event(), threading.Event(), []

    def hold(forward, context):
        held.append(forward.func.future)
        held.append(forward.args[0])
        arrived.set()
        cancelled.wait(60)
        lose(forward, context)

    async def check():
        async with AsyncClient(proxy.addr) as client:
            proxy.once["Commit"] = [hold]
            old = asyncio.create_task(client.commit(Commit().put(0, "k", "old"), earlier))
            await asyncio.to_thread(arrived.wait, 60)
            old.cancel()
            cancelled.set()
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
    proxy.once["Commit"] = []

    def disk_error(*_):
        error, said = (
            grpc.RpcError(),
            {"shardroot-error": "refused", "shardroot-cause": "disk_error"},
        )
        error.trailing_metadata, error.details = said.items, lambda: "a batch before it failed"
        raise error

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
    proxy.once["Commit"] = [hold]
    with pytest.raises(Unknown):
        client.commit(Commit().put(0, "k", "earlier"), Identity("a", 1))
    proxy.once["Locate"] = in_term(5)
    eventually(partial(try_to_count, client))
    client.commit(Commit().put(0, "k", "later"))
    held[0]()
    assert client.get(0, "k").value == b"later"


def test_finding_out_about_one_commit_of_a_group_frees_no_other(node, proxy):
    earlier, check = Commit().put(0, "k", "earlier"), Commit().if_present(1, "absent")

    async def run():
        async with AsyncClient(proxy.addr, timeout=3) as client:
            await client.info()
            proxy.once["Commit"] = [lose] * 10_000
            commits = map(client.commit, (earlier, check))
            first, second = await asyncio.gather(*commits, return_exceptions=True)
            proxy.once.clear()
            with pytest.raises(Refused):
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
    proxy.once["Commit"] = [hang]
    with pytest.raises(Unknown) as unknown:
        client.commit(earlier)
    proxy.once["Commit"] = []
    client.commit(Commit(skip_unchanged=True).delete(0, "k"))
    node.stop()
    node.start()

    def is_back():
        with suppress(Unavailable):
            return client.info()

    proxy.once["Locate"], proxy.once["Read"] = [], []
    eventually(is_back)
    with pytest.raises(Refused, match="moved past"):
        client.commit(earlier, unknown.value.identity)


def test_a_try_that_is_denied_under_a_new_fence_frees_no_unknown_commit(node, proxy, connect):
    def restart(*call):
        node.stop()
        node.start()
        lose(*call)

    def deny(_, context):
        context.abort(grpc.StatusCode.PERMISSION_DENIED, "no")

    client, earlier = connect(proxy.addr), Commit().put(0, "k", "earlier")
    proxy.once["Commit"] = [restart, deny]
    with pytest.raises(Unknown) as unknown:
        client.commit(earlier)
    client.commit(Commit().put(0, "k", "later"))
    with pytest.raises(Refused, match="moved past"):
        connect(node.addr).commit(earlier, unknown.value.identity)
