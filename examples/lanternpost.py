"""Lanternpost: a small chat service on Shardroot. `docs/building/chat.md` has simpler recipes.

A user is NAME@WORKSPACE, and each workspace is a group. It keeps its own copy of the chats that its
users are in, and letters reach the other copies.

    Lane      Key            Value
    c/CHAT    m/N            AUTHOR/ID, in the order of arrival; `append` gives each N
    c/CHAT    t/AUTHOR/ID    that message's text, or nothing once it is deleted
    u/USER    CHAT           how many messages are unread
"""

import argparse
import secrets
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice

import shardroot
from shardroot import Client, Commit, Conflict, Delete, Get, GroupChange, Put, Scan, Tls


@dataclass(frozen=True)
class Message:
    """A chat is its members, joined by `+`. The author chooses the id."""

    chat: str
    author: str
    id: str
    text: str = ""

    def __post_init__(self) -> None:
        if "/" in self.author:
            raise ValueError("a name may have no /")

    @property
    def name(self) -> str:
        return f"{self.author}/{self.id}"


def workspace(user: str) -> str:
    return user.rpartition("@")[2]


def parse(chat: str, name: bytes, text: bytes) -> Message:
    author, _, id = name.decode().partition("/")
    return Message(chat, author, id, text.decode())


class Lanternpost:
    def __init__(self, client: Client) -> None:
        self.client = client

    def home(self, user: str) -> Client:
        return self.client.group(workspace(user))

    def everywhere(self, message: Message, changes: Callable[[str], Commit]) -> Commit:
        """One commit that has the `changes` of each workspace in the chat applied there."""
        own = workspace(message.author)
        commit = changes(own)
        for other in sorted(set(map(workspace, message.chat.split("+"))) - {own}):
            commit.send(other, changes(other))
        return commit

    def send(self, message: Message) -> bool:
        """False if it was sent before. So a caller that lost the answer can send it again."""
        lane, key = f"c/{message.chat}", f"t/{message.name}"

        def changes(group: str) -> Commit:
            commit = Commit().append(lane, "m/", message.name).put(lane, key, message.text)
            for user in message.chat.split("+"):
                if user != message.author and workspace(user) == group:
                    commit.add(f"u/{user}", message.chat, 1)
            return commit

        with suppress(Conflict):
            self.home(message.author).commit(self.everywhere(message, changes).if_absent(lane, key))
            return True
        return False

    def edit(self, message: Message) -> bool:
        """Replaces its text, or with none deletes it. False if there is no such message."""
        home, lane, key = self.home(message.author), f"c/{message.chat}", f"t/{message.name}"
        while (found := home.get(lane, key)) and found.value:
            commit = self.everywhere(message, lambda _: Commit().put(lane, key, message.text))
            with suppress(Conflict):
                home.commit(commit.if_version(lane, key, found.version))
                return True
        return False

    def history(
        self, user: str, chat: str, limit: int = 20, cursor: bytes | None = None
    ) -> tuple[list[Message], bytes | None]:
        """A page of messages, newest first, and the cursor of the next page if there is one."""
        home, lane = self.home(user), f"c/{chat}"
        page = home.scan(Scan.prefix(lane, "m/", reverse=True, limit=limit).resume(cursor))
        texts = home.read([Get(lane, b"t/" + entry.value) for entry in page.entries]).results
        return [
            parse(chat, entry.value, text.value)
            for entry, text in zip(page.entries, texts, strict=True)
            if isinstance(text, shardroot.Versioned) and text.value
        ], page.cursor

    def listen(self, user: str, chat: str) -> Iterator[Message]:
        """Each message that is sent, edited, deleted or dropped after this call."""
        feed = self.home(user).follow(lanes=[f"c/{chat}"])
        next(feed)
        changes = (it for batch in feed for it in batch.events if isinstance(it, GroupChange))
        ops = (op for change in changes for _, op in change.ops if isinstance(op, Put | Delete))
        texts = ((op.key, op.value if isinstance(op, Put) else b"") for op in ops)
        return (parse(chat, key[2:], text) for key, text in texts if key.startswith(b"t/"))

    def unread(self, user: str, chat: str) -> int:
        counter = self.home(user).get(f"u/{user}", chat)
        return int(counter.value) if counter else 0

    def mark_read(self, user: str, chat: str) -> None:
        self.home(user).commit(Commit(skip_unchanged=True).delete(f"u/{user}", chat))

    def expire(self, chat: str, seconds: float) -> None:
        """Drops, from every copy of the chat, the messages that came there so long ago."""
        for group in map(self.client.group, set(map(workspace, chat.split("+")))):
            lane, kept = f"c/{chat}", group.seq_older_than(seconds) + 1
            # An edit renews only the text, so that goes by its place in the chat.
            old = (it for it in group.entries(Scan.prefix(lane, "m/")) if it.version < kept)
            while some := list(islice(old, 1000)):
                commit = Commit()
                for entry in some:
                    commit.delete(lane, entry.key).delete(lane, b"t/" + entry.value)
                group.commit(commit)
            # A letter may have brought an edit of a message that was dropped.
            group.commit(Commit().delete_range(lane, "t/", "t0", before_seq=kept))


def tour(service: Lanternpost) -> None:
    """Ada and Max chat, from two workspaces."""
    ada, reader = "ada@acme", "max@zeta"
    chat = f"{ada}+{reader}+guest{secrets.token_hex(3)}@zeta"
    arrivals = service.listen(reader, chat)

    def show(title: str, after: int) -> None:
        for _ in range(after):
            next(arrivals)
        print(f"{title}: max has {service.unread(reader, chat)} unread")
        messages, cursor = service.history(reader, chat, limit=2)
        print("  page:", [message.text for message in messages])
        while cursor is not None:
            messages, cursor = service.history(reader, chat, limit=2, cursor=cursor)
            print("  page:", [message.text for message in messages])

    for number, text in enumerate(["Lunch?", "At noon", "Bring the lantren"]):
        service.send(Message(chat, ada, str(number), text))
    show("sent", after=3)
    service.edit(Message(chat, ada, "2", "Bring the lantern"))
    service.edit(Message(chat, ada, "1"))
    service.mark_read(reader, chat)
    show("edited, deleted and read", after=2)
    service.expire(chat, seconds=0)
    show("expired", after=0)


def main() -> None:
    parser = argparse.ArgumentParser(description="A tour of a small chat service on a pool.")
    parser.add_argument("--addr", required=True, help="any nodes, as HOST:PORT[,...]")
    parser.add_argument("--tls", nargs=3, metavar=("CA", "CERT", "KEY"), help="PEM files")
    args = parser.parse_args()
    try:
        with Client(args.addr, tls=args.tls and Tls(*args.tls)) as client:
            tour(Lanternpost(client))
    except (shardroot.Error, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
