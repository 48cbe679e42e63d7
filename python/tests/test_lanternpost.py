"""The example: its tour, and its letters under faults."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import SHARDROOT, Cluster, eventually, example, run
from lanternpost import Lanternpost, Message
from shardroot import Client, Commit, Invalid, Scan

TOUR = """\
sent: max has 3 unread
  page: ['Bring the lantren', 'At noon']
  page: ['Lunch?']
edited, deleted and read: max has 0 unread
  page: ['Bring the lantern']
  page: ['Lunch?']
expired: max has 0 unread
  page: []
"""
ADA, MAX = "ada@acme", "max@zeta"
CHAT = f"{ADA}+{MAX}"


def move(cluster, group, to):
    run(SHARDROOT, "cluster", "move", "--addr", cluster.addrs, "--group", group, "--to", str(to))


@pytest.fixture
def cluster(processes, tmp_path):
    cluster = Cluster(processes, tmp_path / "cluster", 2, "--groups")
    move(cluster, "acme", 0)
    move(cluster, "zeta", 1)
    return cluster


@pytest.fixture
def service(processes, cluster):
    return Lanternpost(processes.enter_context(Client(cluster.addrs)))


def texts(service, user):
    return [message.text for message in reversed(service.history(user, CHAT)[0])]


def test_the_tour_from_a_node_of_either_partition(cluster):
    for addr in {node["partition"]: addr for addr, node in cluster.nodes.items()}.values():
        assert run(*example("lanternpost.py", "--addr", addr)) == TOUR


def test_each_message_is_delivered_once_while_leaders_die_and_groups_move(cluster, service):
    stop, sent = threading.Event(), {ADA: [], MAX: []}

    def talk(author):
        while not stop.wait(0.01):
            id = str(len(sent[author]))
            assert service.send(Message(CHAT, author, id, id))
            sent[author].append(id)

    def see_deliveries():
        goal = service.unread(MAX, CHAT) + 10
        eventually(lambda: service.unread(MAX, CHAT) >= goal)

    with ThreadPoolExecutor(2) as pool:
        talkers = [pool.submit(talk, author) for author in sent]
        try:
            for round in range(6):
                see_deliveries()
                move(cluster, ["acme", "zeta"][round % 2], (round + 3) // 2 % 2)
                cluster.kill_and_restart(service.client.partition(round % 2).info().leader)
        finally:
            stop.set()
    assert [talker.result() for talker in talkers] == [None, None]

    for reader, writer in [(ADA, MAX), (MAX, ADA)]:
        last = f"t/{writer}/{sent[writer][-1]}"
        eventually(lambda user=reader, key=last: service.home(user).get(f"c/{CHAT}", key))
        messages, _ = service.history(reader, CHAT, limit=100_000)
        for author, ids in sent.items():
            assert [message.id for message in reversed(messages) if message.author == author] == ids
        assert service.unread(reader, CHAT) == len(sent[writer])


def test_a_moved_chat_is_edited_and_does_not_expire_early(cluster, service):
    for number in range(3):
        service.send(Message(CHAT, ADA, str(number), f"m{number}"))
    move(cluster, "acme", 1)
    service.expire(CHAT, 3600)
    assert service.edit(Message(CHAT, ADA, "1"))
    assert service.edit(Message(CHAT, ADA, "2", "edited"))
    assert not service.edit(Message(CHAT, MAX, "0"))
    assert not service.send(Message(CHAT, ADA, "1", "again"))
    assert texts(service, ADA) == ["m0", "edited"]
    eventually(lambda: texts(service, MAX) == ["m0", "edited"])


def test_an_edited_message_expires_whole_and_its_listeners_hear_of_it(service, monkeypatch):
    service.send(Message(ADA, ADA, "1", "old"))
    sent = service.home(ADA).get(f"c/{ADA}", f"t/{ADA}/1").version
    service.edit(Message(ADA, ADA, "1", "edited"))
    arrivals = service.listen(ADA, ADA)
    monkeypatch.setattr(type(service.client), "seq_older_than", lambda *_: sent)
    service.expire(ADA, 3600)
    assert not service.home(ADA).scan(Scan.prefix(f"c/{ADA}", "")).entries
    assert next(arrivals) == Message(ADA, ADA, "1")


def test_a_letter_that_its_receiver_cannot_take_is_set_aside(service):
    service.home(MAX).commit(Commit().put(f"u/{MAX}", f"{MAX}+{ADA}", "no number"))
    service.send(Message(f"{MAX}+{ADA}", ADA, "0", "unfit" + "é" * 520_000))
    service.send(Message(CHAT, ADA, "1", "Lunch?"))
    eventually(lambda: texts(service, MAX) == ["Lunch?"])
    [kept] = service.home(MAX).scan(Scan.prefix("", "undelivered/")).entries
    assert b'"t/ada@acme/0" "unfit' in kept.value

    for key, value in ("x" * 4000, ""), ("", "x" * 2**20):
        with pytest.raises(Invalid, match="too large"):
            service.home(ADA).commit(Commit().send("zeta", Commit().put("", key, value)))
