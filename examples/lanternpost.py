"""Lanternpost: a small chat service on Shardroot. `docs/python.md` walks through it.

Each user lives in one partition, and each partition keeps its own copy of the conversations that
its users are in. A commit stays within one partition, so the others are reached by outbox.

    c/CHAT/m/N            a message, in the chat's shard
    c/CHAT/id/AUTHOR/ID   empty; that message has been sent
    unread/USER/CHAT      a counter, in the user's shard
    outbox/TO/N           an event that partition TO has yet to apply; empty once it has
    inbox/FROM@ORIGIN     the last outbox key applied here, of those that FROM made under ORIGIN
    undelivered/FROM/N    an event that this partition could not take

`append` gives each N. No key is worked out from a `seq`, and none is compared across origins: a
move keeps keys and not `seq`s, and after a restore a partition uses its `seq`s again.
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
from functools import cache
from itertools import permutations
from threading import Thread
from typing import Literal

import shardroot
from shardroot import Client, Commit, Conflict, Invalid, Scan, Tls

LONGEST_KEY = 4096


@dataclass(frozen=True)
class Event:
    """Something that `author` did to their message `id`. A chat is its members, joined by `+`."""

    kind: Literal["send", "edit", "delete"]
    chat: str
    id: str
    author: str
    text: str = ""

    def encode(self, **more: str) -> str:
        return json.dumps(asdict(self) | more)

    def check(self) -> None:
        """Refuses, for the author to see, what some member's partition could not take."""
        if "/" in self.chat + self.author:
            raise ValueError("a name may have no /")
        keys = [unread_key(user, self.chat) for user in self.chat.split("+")]
        if max(len(key.encode()) for key in keys) > LONGEST_KEY:
            raise ValueError("the members' names are too long")


def unread_key(user: str, chat: str) -> str:
    return f"unread/{user}/{chat}"


class Lanternpost:
    def __init__(self, client: Client) -> None:
        self.partitions = [client.partition(number) for number in client.partitions()]
        self.shards = self.partitions[0].info().shards
        # A client stays with one store and epoch, so its origin never changes.
        self.origin = cache(lambda number: self.partitions[number].info().origin)

    def home(self, user: str) -> int:
        # A real service would look this up, so that it can add partitions.
        return zlib.crc32(user.encode()) % len(self.partitions)

    def shard(self, name: str) -> int:
        return zlib.crc32(name.encode()) % self.shards

    def post(self, event: Event) -> bool:
        """Saves an event and its outbox entries in one commit. False if it changes nothing.

        A message is sent once for each author and id, so a caller that lost the answer can send it
        again.
        """
        event.check()
        home = self.home(event.author)
        while (commit := self.changes(home, event)) is not None:
            for target in {self.home(user) for user in event.chat.split("+")} - {home}:
                outbox = f"outbox/{target}/"
                commit.append(self.shard(outbox), outbox, event.encode(origin=self.origin(home)))
            with suppress(Conflict):
                self.partitions[home].commit(commit)
                return True
        return False

    def changes(self, partition: int, event: Event) -> Commit | None:
        """What `event` does to one partition, on condition that what was read still holds."""
        client, shard = self.partitions[partition], self.shard(event.chat)
        id_key = f"c/{event.chat}/id/{event.author}/{event.id}"
        if event.kind == "send":
            if client.get(shard, id_key) is not None:
                return None
            commit = Commit().if_absent(shard, id_key).put(shard, id_key, "")
            for user in event.chat.split("+"):
                if user != event.author and self.home(user) == partition:
                    commit.add(self.shard(user), unread_key(user, event.chat), 1)
            return commit.append(shard, f"c/{event.chat}/m/", event.encode())
        if (message := self.find(client, event)) is None:
            return None
        commit = Commit().if_version(shard, message.key, message.version)
        if event.kind == "delete":
            return commit.delete(shard, message.key)
        # The id is renewed with its message, so that they expire together.
        edited = replace(event, kind="send").encode()
        return commit.put(shard, message.key, edited).put(shard, id_key, "")

    def find(self, client: Client, event: Event) -> shardroot.Entry | None:
        """The message that `event` is about. Most are recent, so the search goes backward."""
        scan = Scan.prefix(self.shard(event.chat), f"c/{event.chat}/m/", reverse=True, limit=100)
        while True:
            page = client.scan(scan)
            for entry in page.entries:
                message = Event(**json.loads(entry.value))
                if (message.author, message.id) == (event.author, event.id):
                    return entry
            if page.cursor is None:
                return None
            scan = scan.resume(page.cursor)

    def history(
        self, user: str, chat: str, limit: int = 20, cursor: bytes | None = None
    ) -> tuple[list[Event], bytes | None]:
        """A page of messages, newest first, and the cursor of the next page if there is one."""
        scan = Scan.prefix(self.shard(chat), f"c/{chat}/m/", reverse=True, limit=limit)
        page = self.partitions[self.home(user)].scan(scan.resume(cursor))
        return [Event(**json.loads(entry.value)) for entry in page.entries], page.cursor

    def unread(self, user: str, chat: str) -> int:
        counter = self.partitions[self.home(user)].get(self.shard(user), unread_key(user, chat))
        return int(counter.value) if counter else 0

    def mark_read(self, user: str, chat: str) -> None:
        commit = Commit(skip_unchanged=True).delete(self.shard(user), unread_key(user, chat))
        self.partitions[self.home(user)].commit(commit)

    def expire(self, chat: str, seconds: float) -> None:
        """Drops, from every copy of the chat, the messages last written there so long ago."""
        shard = self.shard(chat)
        for home in {self.home(user) for user in chat.split("+")}:
            client, commit = self.partitions[home], Commit()
            kept = client.seq_older_than(seconds) + 1
            for kind in (f"c/{chat}/m", f"c/{chat}/id"):
                commit.delete_range(shard, f"{kind}/", f"{kind}0", before_seq=kept)
            client.commit(commit)

    def relay(self, source: int, target: int) -> None:
        """Empties one outbox, in order. It may be killed at any point, or run twice at once."""
        outbox = f"outbox/{target}/"
        client, shard = self.partitions[source], self.shard(outbox)
        scan = Scan.prefix(shard, outbox, limit=100)
        while entries := [entry for entry in client.scan(scan).entries if entry.value]:
            for entry in entries:
                self.deliver(source, target, entry)
            # The last key stays, emptied. It may have been moved here with a number above this
            # partition's `seq`, and `append` goes on from it only while it exists.
            last = entries[-1].key
            clear = Commit().delete_range(shard, outbox, last).put(shard, last, "")
            with suppress(Conflict):  # Another relay has come further.
                client.commit(clear.if_present(shard, last))

    def deliver(self, source: int, target: int, entry: shardroot.Entry) -> None:
        """Applies an outbox entry once: the same commit moves the inbox mark past it."""
        fields = json.loads(entry.value)
        origin = fields.pop("origin", None)
        inbox = f"inbox/{source}@{origin}" if origin else f"inbox/{source}"
        client, shard = self.partitions[target], self.shard(f"inbox/{source}")
        while (mark := client.get(shard, inbox)) is None or mark.value < entry.key:
            with suppress(Conflict):
                try:
                    commit = self.changes(target, Event(**fields)) or Commit()
                    client.commit(moving_mark(commit, shard, inbox, mark, entry.key))
                except Invalid as error:
                    # It must not hold up the mail behind it. If the fault is not the event's,
                    # this commit fails too, and the entry stays in the outbox.
                    commit = Commit().append(shard, f"undelivered/{source}/", entry.value)
                    client.commit(moving_mark(commit, shard, inbox, mark, entry.key))
                    print(f"relay {source} to {target}: set one aside: {error}", file=sys.stderr)
                return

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


def moving_mark(
    commit: Commit, shard: int, inbox: str, mark: shardroot.Versioned | None, to: bytes
) -> Commit:
    """Has `commit` move an inbox mark, on condition that it is still as it was read."""
    if mark is None:
        return commit.if_absent(shard, inbox).put(shard, inbox, to)
    return commit.if_version(shard, inbox, mark.version).put(shard, inbox, to)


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
    commands: dict[str, Callable[[Lanternpost], None]] = {"tour": tour, "relay": run_relays}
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
