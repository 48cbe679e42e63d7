"""Transactions, conflicts' fields, whole scans, listings, appended keys and mirrors."""

import asyncio
import json
import pickle
import random
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

from conftest import SHARDROOT, Cluster, Processes, eventually, run
from shardroot import AsyncClient, Client, Commit, Conflict, Invalid, Scan


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Processes() as processes:
        yield Cluster(processes, tmp_path_factory.mktemp("pool"), 2, "--groups")


@pytest.fixture
def client(pool):
    with Client(pool.addrs) as client:
        yield client


@pytest.fixture
def name(request):
    return request.node.name[:50]


@pytest.fixture
def group(client, name):
    return client.group(name)


def command(pool, *args, **options):
    return json.loads(run(SHARDROOT, *args, "--addr", pool.addrs, **options).splitlines()[-1])


def move(pool, name):
    to = 1 - command(pool, "locate", "--group", name)["partition"]
    command(pool, "cluster", "move", "--group", name, f"--to={to}")


def test_concurrent_transactions_lose_no_update(pool, group, name):
    def count(run):
        found = run.get("c", "n")
        run.put("c", "n", str(number := int(found.value if found else 0) + 1))
        return number

    async def count_later(run):
        run.put("c", "n", str(int((await run.get("c", "n")).value) + 1))

    async def tasks():
        async with AsyncClient(pool.addrs) as client:
            await asyncio.gather(*(client.group(name).transact(count_later) for _ in range(5)))
            return [it.value async for it in client.group(name).entries(Scan("c"))]

    with ThreadPoolExecutor(4) as threads:
        assert sorted(threads.map(group.transact, [count] * 20)) == list(range(1, 21))
    assert asyncio.run(tasks()) == [b"25"]


def test_a_transaction_fails_only_on_reads_that_still_hold(group):
    group.commit(Commit().put("a", "k", "1").put("b", "k", "1"))
    runs = []

    def torn(run):
        runs.append(run)
        first = run.get("a", "k").value
        if len(runs) == 1:
            group.commit(Commit().put("a", "k", "2").put("b", "k", "2"))
        raise LookupError(first, run.get("b", "k").value)

    with pytest.raises(LookupError) as raised:
        group.transact(torn)
    assert (raised.value.args, len(runs)) == ((b"2", b"2"), 2)
    with pytest.raises(Conflict) as raised:
        group.transact(lambda run: (runs.append(run.get("a", "k")), run.if_absent("b", "k")))
    assert (raised.value.lane, len(runs)) == (b"b", 3)
    assert group.transact(lambda run: run.append("a", "m/", "")).receipt.appended


def test_a_conflict_names_its_key_as_its_caller_did(group, node):
    lane, long = b'c/"9"\xff', b"k" * 300
    with Client(node.addr) as plain:
        for client, place in (group, lane), (plain, 17):
            client.commit(Commit().put(place, long, "text").put(place, "k", "text"))
            for key, commit in [
                (long, Commit().if_present(place, "k").if_absent(place, long)),
                (long, Commit().add(place, "n", 1).add(place, long, 1)),
                (b"k", Commit().add(place, "kk", 1).add(place, "k", 1)),
            ]:
                with pytest.raises(Conflict) as raised:
                    client.commit(commit)
                error = pickle.loads(pickle.dumps(raised.value))
                assert ({error.lane, error.shard}, error.key) == ({place, None}, key)
    with pytest.raises(Conflict, match=r'^key "k" of lane "c" is absent'):
        group.commit(Commit().if_present("c", "k"))


def test_a_scan_is_iterated_to_its_end_or_its_limit(group):
    keys, commit = [b"m/%05d" % n for n in range(9000)], Commit().put("c", "other", "")
    for key in keys:
        commit.put("c", key, "")
    group.commit(commit)
    assert [it.key for it in group.entries(Scan.prefix("c", "m/"))] == keys
    latest = Scan.prefix("c", "m/", reverse=True, limit=5000)
    assert [it.key for it in group.entries(latest)] == keys[::-1][:5000]
    group.commit(Commit().delete_prefix("c", "m/"))
    assert [it.key for it in group.entries(Scan("c"))] == [b"other"]


def test_each_group_and_lane_is_listed_once_through_a_move(pool, client, group, name):
    lanes, commit = (
        [b"", b"Z", b"c", b"c0", b"\xff/!", *(b"c/%d" % n for n in range(2500))],
        Commit(),
    )
    for lane in lanes:
        commit.put(lane, "a/b", "").put(lane, "z", "")
    group.commit(commit)
    listing = group.lanes()
    first = list(islice(listing, 10))
    move(pool, name)
    assert sorted([*first, *listing]) == sorted(lanes)
    assert sorted(group.lanes("c/")) == sorted(lanes[5:])

    names = [b"%s/%d" % (name.encode(), n) for n in range(200)]
    for it in names:
        client.group(it).commit(Commit().put("a", "k", "").put("b", "k", ""))
    # It is left with only a rule, which is no key.
    client.group(names.pop()).commit(
        Commit().delete("a", "k").delete("b", "k").set_retention("m/", 60)
    )
    listing = client.groups(name + "/")
    first = list(islice(listing, 10))
    move(pool, next(it for it in names if it not in first).decode())
    assert sorted([*first, *listing]) == sorted(names)
    with pytest.raises(Invalid):
        client.lanes()


def test_a_commit_uses_its_own_appended_key(pool, group, name):
    group.commit(Commit().put("c", f"m/{10**15:020}", ""))
    commit = Commit().append("c", "m/", "hi")
    key = commit.appended()
    commit.put("index", ["by/", key], [key.number, "!"]).put(
        "index", ["brief/", key], "", expire_after=1
    )
    [appended] = group.commit(commit).appended
    assert group.get("index", b"by/" + appended).value == b"%020d!" % (10**15 + 1)
    eventually(lambda: len(list(group.entries(Scan("index")))) == 1)
    with pytest.raises(ValueError):
        Commit().put("index", key, "")
    for spell in str, "{:>20}".format, "by/%s".__mod__, lambda it: f"by/{it.number}":
        with pytest.raises(TypeError, match="list of pieces"):
            spell(key)
    with pytest.raises(Invalid):
        group.commit(commit.put("index", [key, "/x"], "", expire_after=1))

    parts = {"key_parts": [{"text": "to/"}, {"number_of": 0}], "value_parts": [{"key_of": 0}]}
    ops = [{"op": "append", "lane": "c", "prefix": "m/", "value": ""}, {"op": "put", **parts}]
    [appended] = command(pool, "apply", input=json.dumps({"group": name, "ops": ops}))["appended"]
    assert group.get("", "to/" + appended[2:]).value == appended.encode()


def keep(copy, batches, is_done):
    """All that a consumer has to do."""
    for batch in batches:
        for update in batch.updates:
            if update.key is None:
                for at in [at for at, (_, version) in copy.items() if update.covers(*at, version)]:
                    del copy[at]
            elif update.value is None:
                copy.pop((update.group, update.lane, update.key), None)
            else:
                copy[update.group, update.lane, update.key] = update.value, update.version
        if is_done(batch):
            return batch.cursor


def test_a_mirror_keeps_an_exact_copy(pool, client, name):
    names, rng = [f"{name}/{n}".encode() for n in range(3)], random.Random(1)
    copy, cursor = {(names[0], b"stale", b"k"): (b"", 1)}, None

    def stored():
        return {
            (it, lane, entry.key): (entry.value, entry.version)
            for it in names
            for lane in client.group(it).lanes()
            for entry in client.group(it).entries(Scan(lane))
        }

    def write():
        lane, key = rng.choice(["a", "b"]), "/".join(rng.choices("xy", k=3)) + "/"
        commit = rng.choice(
            [Commit(), Commit().delete_prefix(lane, key[:4]), Commit().delete(lane, key)]
        )
        commit.delete_range(lane, "y/y", None, before_seq=rng.randrange(200))
        return commit.append(lane, key, "v").put(lane, "/".join(rng.choices("xy", k=3)) + "/", "v")

    def expire(*scope):
        def is_gone():
            return not any(it == names[0] and key[2:5] == b"x/y" for it, _, key in stored())

        client.group(names[0]).commit(Commit().put("a", "y/x/y/", ""))
        command(pool, "retention", "set", *scope, "--keys=*/x/y/", "--after=1s")
        eventually(is_gone)
        command(pool, "retention", "remove", *scope, "--keys=*/x/y/")

    for upheaval in [
        lambda: None,
        lambda: move(pool, names[1].decode()),
        lambda: expire("--group", names[0].decode()),
        lambda: expire("--groups"),
        lambda: command(pool, "erase", "--group", names[2].decode()),
    ]:
        for _ in range(30):
            client.group(rng.choice(names)).commit(write())
        upheaval()
        for _ in range(20):
            truth = stored()
            cursor = keep(copy, client.mirror(cursor), lambda batch: batch.caught_up)
            # A last expiry may come behind its rule's removal.
            if truth == stored():
                break
        assert {at: it for at, it in copy.items() if at[0] in names} == truth


def test_a_mirror_that_is_too_far_behind_starts_again(processes, tmp_path):
    pool = Cluster(processes, tmp_path, 1, "--groups")
    with Client(pool.addrs) as client:
        group, copy = client.group("acme"), {}
        group.commit(Commit().put("c", "old", ""))
        cursor = keep(copy, group.mirror(), lambda batch: batch.caught_up)
        seq = group.commit(Commit().delete("c", "old").put("c", "new", "")).seq
        command(pool, "compact", "--group", "acme", "--purge")
        batch = next(group.mirror(cursor))
        assert batch.updates[0].key is None
        keep(copy, group.mirror(cursor), lambda batch: batch.caught_up)
        assert copy == {(b"acme", b"c", b"new"): (b"", seq)}
