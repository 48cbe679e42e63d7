"""The manual's recipes, as written. Ann sends two messages and deletes the second. Bob's device shows
the chat, and marks its latest message as read. His unread count must then be 0. With `control` she
deletes the first.
"""

import re
import sys
from pathlib import Path
from types import SimpleNamespace

from pools import Pool

import rig
from rig import verdict
from shardroot import Client

recipes = {}
for block in re.findall(
    r"```python\n(.*?)```",
    (Path(rig.__file__).parents[2] / "docs/building/chat.md").read_text(),
    re.S,
):
    exec(block, recipes)
chat, acme = SimpleNamespace(**recipes), Client(Pool(partitions=1).form().at[1]).group("acme")
for user in "ann", "bob":
    chat.join(acme, "9", user)
sent = [chat.send(acme, "9", "ann", token, token) for token in ("one", "two")]
chat.delete(acme, "9", sent[0 if "control" in sys.argv else 1], "ann")
for _ in range(3):
    [(latest, _)] = chat.history(acme, "9")
    chat.mark_read(acme, "9", "bob", latest)
[(_, unread)] = chat.chats(acme, "bob")
verdict(unread == 0, f"bob has read the chat's only message, and has {unread} unread")
