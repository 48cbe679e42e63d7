"""The manual's recipes, as written. A support account is in 8,000 chats, each with one unread message.
All names are UUIDs. `chats` must list them all. With `control` it is in 4,000.
"""

import re
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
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
chat, workspace = (
    SimpleNamespace(**recipes),
    Client(Pool(partitions=1).form().at[1]).group(str(uuid.uuid4())),
)
support, count = str(uuid.uuid4()), 4000 if "control" in sys.argv else 8000


def ask(name):
    for user in support, "ann":
        chat.join(workspace, name, user)
    chat.send(workspace, name, "ann", "token", "help")


with ThreadPoolExecutor(64) as threads:
    list(threads.map(ask, (str(uuid.uuid4()) for _ in range(count))))
listed = chat.chats(workspace, support)
verdict(
    len(listed) == count == sum(it for _, it in listed),
    f"of {count} chats it lists {len(listed)}, with no error",
)
