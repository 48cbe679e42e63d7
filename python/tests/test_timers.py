"""Timers on real nodes, and where they meet the older features."""

import json
import time

import pytest

from conftest import SHARDROOT, Cluster, Processes, eventually, run
from shardroot import Client, Commit, Conflict, Delete, GroupChange, Invalid, Scan

LONG = 3600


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
    return request.node.name[:60]


@pytest.fixture
def group(client, name):
    return client.group(name)


def keys(group, lane="c"):
    return [entry.key for entry in group.scan(Scan(lane)).entries]


def test_each_kind_of_timer_deletes_its_key_and_a_feed_names_it(client, group, name):
    feed = group.follow(snapshot=True)
    while not next(feed).caught_up:
        pass
    group.commit(Commit().put("c", "read", "").put("c", "stays", "", expire_after=LONG))
    sent = time.monotonic()
    commit = Commit().append("c", "m/", "hi", expire_after=1).put("c", "k", "", expire_after=1)
    [message] = group.commit(commit.delete("c", "read", after=1)).appended
    saved = time.monotonic()
    while True:
        began, found, ended = time.monotonic(), keys(group), time.monotonic()
        if found == [b"stays"]:
            assert ended >= sent + 1
            break
        assert found == [b"k", message, b"read", b"stays"]
        assert began < saved + 1.1
    changes = []
    while len(changes) < 3:
        changes += [it for it in next(feed).events if isinstance(it, GroupChange)]
    assert [len(it.ops) for it in changes] == [2, 2, 3]
    assert [(lane, op.key, op.expired) for lane, op in changes[2].ops] == [
        (b"c", key, True) for key in (message, b"k", b"read")
    ]
