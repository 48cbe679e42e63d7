"""Lanternpost: a small chat service on Shardroot. `docs/python.md` walks through it.

Each user lives in one partition, and each partition keeps its own copy of the conversations that
its users are in. A commit stays within one partition, so the others are reached by outbox.

    c/CHAT/m/SEQ          a message, in the chat's shard
    c/CHAT/id/ID          empty; its version is the SEQ of the message with that id
    unread/USER/CHAT      a counter, in the user's shard
    outbox/TO/SEQ         an event that partition TO has yet to apply
    inbox/FROM            the last outbox key of partition FROM that was applied here
"""

import argparse
import json
import secrets
import signal
import sys
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from itertools import permutations
from threading import Thread
from typing import Literal

import shardroot
from shardroot import Client, Commit, Conflict, Scan, Tls, appended_key


@dataclass(frozen=True)
class Event:
    """Something that `author` did to message `id`. A chat is its members, joined by `+`."""

    kind: Literal["send", "edit", "delete"]
    chat: str
    id: str
    author: str
    text: str = ""

    def encode(self) -> str:
        return json.dumps(asdict(self))


class Lanternpost:
    def __init__(self, client: Client) -> None:
        self.partitions = [client.partition(number) for number in client.partitions()]
        self.shards = client.info().shards

    def home(self, user: str) -> int:
        # A real service would look this up, so that it can add partitions.
        return zlib.crc32(user.encode()) % len(self.partitions)

    def shard(self, name: str) -> int:
        return zlib.crc32(name.encode()) % self.shards

    def post(self, event: Event) -> bool:
        """Saves an event and its outbox entries in one commit. False if it changes nothing.

        A message is sent once for each id, so a caller that lost the answer can send it again.
        """
        home = self.home(event.author)
        while (commit := self.changes(home, event)) is not None:
            for target in {self.home(user) for user in event.chat.split("+")} - {home}:
                outbox = f"outbox/{target}/"
                commit.append(self.shard(outbox), outbox, event.encode())
            with suppress(Conflict):
                self.partitions[home].commit(commit)
                return True
        return False

    def changes(self, partition: int, event: Event) -> Commit | None:
        """What `event` does to one partition, on condition that what was read still holds."""
        client, shard = self.partitions[partition], self.shard(event.chat)
        id_key, messages = f"c/{event.chat}/id/{event.id}", f"c/{event.chat}/m/"
        known = client.get(shard, id_key)
        if known is None and event.kind == "send":
            commit = Commit().if_absent(shard, id_key).put(shard, id_key, "")
            for user in event.chat.split("+"):
                if user != event.author and self.home(user) == partition:
                    commit.add(self.shard(user), f"unread/{user}/{event.chat}", 1)
            return commit.append(shard, messages, event.encode())
        if known is None or event.kind == "send":
            return None
        key = appended_key(messages, known.version)
        message = client.get(shard, key)
        if message is None or json.loads(message.value)["author"] != event.author:
            return None
        commit = Commit().if_version(shard, key, message.version)
        if event.kind == "edit":
            return commit.put(shard, key, replace(event, kind="send").encode())
        return commit.delete(shard, key)

    def history(
        self, user: str, chat: str, limit: int = 20, cursor: bytes | None = None
    ) -> tuple[list[Event], bytes | None]:
        """A page of messages, newest first, and the cursor of the next page if there is one."""
        scan = Scan.prefix(self.shard(chat), f"c/{chat}/m/", reverse=True, limit=limit)
        page = self.partitions[self.home(user)].scan(scan.resume(cursor))
        return [Event(**json.loads(entry.value)) for entry in page.entries], page.cursor

    def unread(self, user: str, chat: str) -> int:
        counter = self.partitions[self.home(user)].get(self.shard(user), f"unread/{user}/{chat}")
        return int(counter.value) if counter else 0

    def mark_read(self, user: str, chat: str) -> None:
        commit = Commit(skip_unchanged=True).delete(self.shard(user), f"unread/{user}/{chat}")
        self.partitions[self.home(user)].commit(commit)

    def expire(self, chat: str, seconds: float) -> None:
        """Drops the messages that are at least so old, from every copy of the chat."""
        shard, messages = self.shard(chat), f"c/{chat}/m/"
        for home in {self.home(user) for user in chat.split("+")}:
            client = self.partitions[home]
            kept = client.seq_older_than(seconds) + 1
            commit = Commit().delete_range(shard, messages, appended_key(messages, kept))
            commit.delete_range(shard, f"c/{chat}/id/", f"c/{chat}/id0", before_seq=kept)
            client.commit(commit)

    def relay(self, source: int, target: int) -> None:
        """Empties one outbox, in order. It may be killed at any point, or run twice at once."""
        outbox = f"outbox/{target}/"
        client, shard = self.partitions[source], self.shard(outbox)
        while entries := client.scan(Scan.prefix(shard, outbox, limit=100)).entries:
            for entry in entries:
                self.deliver(source, target, entry)
            client.commit(Commit().delete_range(shard, outbox, entries[-1].key + b"\0"))

    def deliver(self, source: int, target: int, entry: shardroot.Entry) -> None:
        """Applies an outbox entry once: the same commit moves the inbox mark past it."""
        inbox = f"inbox/{source}"
        client, shard = self.partitions[target], self.shard(inbox)
        while (mark := client.get(shard, inbox)) is None or mark.value < entry.key:
            commit = self.changes(target, Event(**json.loads(entry.value))) or Commit()
            if mark is None:
                commit.if_absent(shard, inbox)
            else:
                commit.if_version(shard, inbox, mark.version)
            with suppress(Conflict):
                client.commit(commit.put(shard, inbox, entry.key))
                return

    def after_restore(self) -> None:
        """Readies a restored cluster. Nothing else may post or relay meanwhile.

        A partition that went further back than another gives out SEQs that the other has marked
        as applied. A mark is not needed once its outbox is empty, so none is kept.
        """
        for source, target in permutations(range(len(self.partitions)), 2):
            self.relay(source, target)
            inbox = f"inbox/{source}"
            self.partitions[target].commit(Commit().delete(self.shard(inbox), inbox))

    def relay_forever(self, source: int, target: int) -> None:
        """The outbox is the truth. The change feed only says when to look at it."""
        client, shard = self.partitions[source], self.shard(f"outbox/{target}/")
        while True:
            try:
                cursor = client.info().cursor
                self.relay(source, target)
                for batch in client.watch(cursor, [shard]):
                    if batch.changes:
                        self.relay(source, target)
            except shardroot.Error as error:
                print(f"relay {source} to {target}: {error}", file=sys.stderr)
                time.sleep(1)


def run_relays(service: Lanternpost) -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # There is nothing to finish first.
    pairs = permutations(range(len(service.partitions)), 2)
    relays = [Thread(target=service.relay_forever, args=pair, daemon=True) for pair in pairs]
    for relay in relays:
        relay.start()
    while relays and all(relay.is_alive() for relay in relays):
        time.sleep(1)
    sys.exit("a relay has failed" if relays else "one partition needs no relay")


def tour(service: Lanternpost) -> None:
    """Ada and Max chat. With two partitions, they live in different ones."""
    chat = f"ada+max+guest{secrets.token_hex(3)}"

    def show(title: str) -> None:
        for pair in permutations(range(len(service.partitions)), 2):
            service.relay(*pair)
        print(f"{title}: max has {service.unread('max', chat)} unread")
        messages, cursor = service.history("max", chat, limit=2)
        print("  page:", [message.text for message in messages])
        while cursor is not None:
            messages, cursor = service.history("max", chat, limit=2, cursor=cursor)
            print("  page:", [message.text for message in messages])

    for number, text in enumerate(["Lunch?", "At noon", "Bring the lantren"]):
        service.post(Event("send", chat, str(number), "ada", text))
    show("sent")
    service.post(Event("edit", chat, "2", "ada", "Bring the lantern"))
    service.post(Event("delete", chat, "1", "ada"))
    service.mark_read("max", chat)
    show("edited, deleted and read")
    service.expire(chat, seconds=0)
    show("expired")


def main() -> None:
    parser = argparse.ArgumentParser(description="A small chat service on Shardroot.")
    commands: dict[str, Callable[[Lanternpost], None]] = {
        "tour": tour,
        "relay": run_relays,
        "after-restore": Lanternpost.after_restore,
    }
    parser.add_argument("command", choices=commands)
    parser.add_argument("--addr", required=True, help="any nodes, as HOST:PORT[,...]")
    parser.add_argument("--tls", nargs=3, metavar=("CA", "CERT", "KEY"), help="PEM files")
    args = parser.parse_args()
    try:
        with Client(args.addr, tls=args.tls and Tls(*args.tls)) as client:
            commands[args.command](Lanternpost(client))
    except (shardroot.Error, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
