"""The example: its tour, and its relay under faults."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from conftest import SHARDROOT, Cluster, Node, eventually, example, run
from lanternpost import Event, Lanternpost
from shardroot import Client, Commit, Scan, appended_key

TOUR = """\
sent: max has 3 unread
  page: ['Bring the lantren', 'At noon']
  page: ['Lunch?']
edited, deleted and read: max has 0 unread
  page: ['Bring the lantern', 'Lunch?']
expired: max has 0 unread
  page: []
"""


def test_the_tour_on_one_node(node):
    assert run(*example("lanternpost.py", "tour", "--addr", node.addr)) == TOUR


def test_each_message_is_delivered_once_while_nodes_and_relays_die(processes, tmp_path):
    cluster = Cluster(processes, tmp_path, partitions=2)
    assert run(*example("lanternpost.py", "tour", "--addr", cluster.addrs)) == TOUR
    service = Lanternpost(processes.enter_context(Client(cluster.addrs)))
    assert service.home("ada") != service.home("max")
    chat, stop, sent = "ada+max", threading.Event(), {"ada": [], "max": []}

    def talk(author):
        while not stop.wait(0.01):
            id = f"{author}{len(sent[author])}"
            assert service.post(Event("send", chat, id, author, id))
            sent[author].append(id)

    def start_relay():
        return processes.start(example("lanternpost.py", "relay", "--addr", cluster.addrs))

    def see_deliveries():
        goal = service.unread("max", chat) + 10
        eventually(lambda: service.unread("max", chat) >= goal)

    # Two relays race each other all along, and each is killed while it delivers.
    rng, relays = random.Random(1), [start_relay(), start_relay()]
    with ThreadPoolExecutor(2) as pool:
        talkers = [pool.submit(talk, author) for author in sent]
        try:
            for round in range(6):
                see_deliveries()
                victim = rng.randrange(2)
                relays[victim].kill()
                relays[victim] = start_relay()
                if round % 3:
                    cluster.kill_and_restart(service.partitions[round % 2].info().leader)
        finally:
            stop.set()
    assert [talker.result() for talker in talkers] == [None, None]

    for source, client in enumerate(service.partitions):
        outbox = Scan.prefix(service.shard(f"outbox/{1 - source}/"), "outbox/")
        # Only the last key stays, emptied.
        eventually(lambda at=client, of=outbox: [it.value for it in at.scan(of).entries] == [b""])
    for reader, writer in [("ada", "max"), ("max", "ada")]:
        messages, _ = service.history(reader, chat, limit=1_000_000)
        for author, ids in sent.items():
            assert [message.id for message in reversed(messages) if message.author == author] == ids
        assert service.unread(reader, chat) == len(sent[writer])
        # A second delivery would find the id taken, so the counter alone would not show one.
        inbox, origin = f"inbox/{service.home(writer)}", service.origin(service.home(writer))
        feed = service.partitions[service.home(reader)]
        marks = marks_written(feed, service.shard(inbox), f"{inbox}@{origin}".encode())
        assert marks == sorted(set(marks))


@pytest.fixture
def cluster(processes, tmp_path):
    return Cluster(processes, tmp_path / "cluster", partitions=2)


@pytest.fixture
def service(processes, cluster):
    service = Lanternpost(processes.enter_context(Client(cluster.addrs)))
    assert service.home("ada") != service.home("max")
    return service


def texts(service, user, chat="ada+max"):
    return [message.text for message in reversed(service.history(user, chat)[0])]


def relay_all(service):
    service.relay(0, 1)
    service.relay(1, 0)


def test_mail_arrives_once_from_a_partition_that_was_restored(processes, tmp_path, service):
    source, target = service.home("ada"), service.home("max")

    def serve_from(dir):
        node = Node(processes, tmp_path / dir, "--shards", "64")
        clients = [*service.partitions]
        clients[source] = processes.enter_context(Client(node.addr))
        joined = SimpleNamespace(
            partitions=lambda: [0, 1], partition=clients.__getitem__, info=clients[0].info
        )
        return Lanternpost(joined)

    first = serve_from("first")
    first.post(Event("send", "ada+max", "0", "ada", "kept"))
    run(SHARDROOT, "backup", "--dir", tmp_path / "first", "--to", tmp_path / "place")
    first.post(Event("edit", "ada+max", "0", "ada", "edited"))
    first.post(Event("send", "ada+max", "1", "ada", "undone"))
    first.relay(source, target)

    run(SHARDROOT, "restore", "--from", tmp_path / "place", "--dir", tmp_path / "second")
    second = serve_from("second")
    second.post(Event("send", "ada+max", "2", "ada", "after"))
    second.relay(source, target)
    assert texts(second, "max") == ["edited", "undone", "after"]


def test_a_moved_chat_is_edited_and_expires_by_age(cluster, service):
    homes, chat = {"ann": 0, "bob": 0}, "ann+bob"
    service.home = homes.__getitem__
    for number in range(3):
        service.post(Event("send", chat, str(number), "ann", f"m{number}"))
    for _ in range(10):
        old = service.partitions[1].commit(Commit().put(0, "other", ""))

    dumped = run(SHARDROOT, "dump", "--addr", cluster.addrs, "--prefix", f"c/{chat}/")
    run(SHARDROOT, "load", "--addr", cluster.addrs, "--partition", "1", input=dumped)
    homes.update(ann=1, bob=1)
    # All that the destination saved before the move has the age, and nothing later.
    service.partitions[1].seq_older_than = lambda _: old.seq
    service.expire(chat, 3600)
    assert texts(service, "ann", chat) == ["m0", "m1", "m2"]
    assert service.post(Event("delete", chat, "1", "ann"))
    assert service.post(Event("edit", chat, "2", "ann", "edited"))
    assert not service.post(Event("delete", chat, "0", "bob"))
    assert texts(service, "ann", chat) == ["m0", "edited"]


def test_mail_arrives_after_an_outbox_was_loaded_with_a_high_number(service):
    source, target = service.home("ada"), service.home("max")
    outbox, moved = f"outbox/{target}/", Event("send", "ada+max", "moved", "ada", "moved")
    service.partitions[source].commit(
        Commit().put(service.shard(outbox), appended_key(outbox, 1000), moved.encode(origin="old"))
    )
    for text in ["first", "second", "third"]:
        service.post(Event("send", "ada+max", text, "ada", text))
        service.relay(source, target)
    assert texts(service, "max") == ["moved", "first", "second", "third"]


def test_two_authors_may_use_one_id(service):
    for author in ["ada", "max"]:
        assert service.post(Event("send", "ada+max", "0", author, f"from {author}"))
    relay_all(service)
    assert service.post(Event("edit", "ada+max", "0", "max", "max again"))
    relay_all(service)
    assert texts(service, "ada") == ["from ada", "max again"]
    assert texts(service, "max") == ["max again", "from ada"]


def test_an_event_that_its_destination_cannot_take_is_set_aside(service):
    source, target = service.home("ada"), service.home("max")
    unfit = Event("send", "ada+max", "x" * 5000, "ada")
    outbox = f"outbox/{target}/"
    service.partitions[source].commit(
        Commit().append(service.shard(outbox), outbox, unfit.encode())
    )
    service.post(Event("send", "ada+max", "1", "ada", "Lunch?"))
    relay_all(service)
    assert texts(service, "max") == ["Lunch?"]
    aside = Scan.prefix(service.shard(f"inbox/{source}"), f"undelivered/{source}/")
    [kept] = service.partitions[target].scan(aside).entries
    assert kept.value.decode() == unfit.encode()

    with pytest.raises(ValueError, match="too long"):
        service.post(Event("send", f"ada+{'x' * 2100}", "1", "ada"))


def test_any_node_will_do_as_the_address(cluster):
    addr = next(addr for addr, node in cluster.nodes.items() if node["partition"] == 1)
    assert run(*example("lanternpost.py", "tour", "--addr", addr)) == TOUR


def marks_written(client, shard, key):
    end, marks = client.get(shard, key).version, []
    for batch in client.watch(0, [shard]):
        marks += [op.value for c in batch.changes for op in c.ops if getattr(op, "key", 0) == key]
        if batch.changes and batch.changes[-1].seq >= end:
            return marks
