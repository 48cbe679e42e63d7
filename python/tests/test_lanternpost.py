"""The example: its tour, and its relay under faults."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from conftest import Cluster, eventually, example, run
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
        eventually(lambda client=client, outbox=outbox: not client.scan(outbox).entries)
    for reader, writer in [("ada", "max"), ("max", "ada")]:
        messages, _ = service.history(reader, chat, limit=1_000_000)
        for author, ids in sent.items():
            assert [message.id for message in reversed(messages) if message.author == author] == ids
        assert service.unread(reader, chat) == len(sent[writer])
        # A second delivery would find the id taken, so the counter alone would not show one.
        inbox = f"inbox/{service.home(writer)}"
        feed = service.partitions[service.home(reader)]
        marks = marks_written(feed, service.shard(inbox), inbox.encode())
        assert marks == sorted(set(marks))


def test_a_mark_from_beyond_a_restored_outbox_hides_messages_until_it_is_dropped(
    processes, tmp_path
):
    cluster = Cluster(processes, tmp_path, partitions=2)
    service = Lanternpost(processes.enter_context(Client(cluster.addrs)))
    source, target = service.home("ada"), service.home("max")
    inbox, mark = f"inbox/{source}", appended_key(f"outbox/{target}/", 1000)
    service.partitions[target].commit(Commit().put(service.shard(inbox), inbox, mark))

    def arrives(id):
        service.post(Event("send", "ada+max", id, "ada"))
        service.relay(source, target)
        return id in [message.id for message in service.history("max", "ada+max")[0]]

    assert not arrives("before")
    run(*example("lanternpost.py", "after-restore", "--addr", cluster.addrs))
    assert arrives("after")


def marks_written(client, shard, key):
    end, marks = client.get(shard, key).version, []
    for batch in client.watch(0, [shard]):
        marks += [op.value for c in batch.changes for op in c.ops if getattr(op, "key", 0) == key]
        if batch.changes and batch.changes[-1].seq >= end:
            return marks
