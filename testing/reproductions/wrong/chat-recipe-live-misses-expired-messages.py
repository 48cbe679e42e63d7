"""The manual's recipes, as written. `live` "gives each new, edited and deleted message", and a device
"misses nothing". So once `keep_for` has deleted a message, or `erase` all of them, a device that
follows `live` must not show it. With `control` the author deletes them.
"""

import re
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from pools import Pool

import rig
from rig import need, verdict, within
from shardroot import Client

recipes = {}
for block in re.findall(
    r"```python\n(.*?)```",
    (Path(rig.__file__).parents[2] / "docs/building/chat.md").read_text(),
    re.S,
):
    exec(block, recipes)
chat, client = SimpleNamespace(**recipes), Client(Pool(partitions=1).form().at[1])
left = {}
for way in "keep_for", "erase":
    workspace, shown = client.group(way), {}
    chat.join(workspace, "9", "ann")
    feed = chat.live(workspace, "9")
    next(feed)
    message = chat.send(workspace, "9", "ann", "token", "a secret")
    if "control" in sys.argv:
        chat.delete(workspace, "9", message, "ann")
    elif way == "erase":
        workspace.erase()
    else:
        chat.keep_for(workspace, days=2 / 86_400)
    need(within(30, lambda: not chat.history(workspace, "9")), "the message did not go")
    until = time.monotonic() + 3
    while time.monotonic() < until:
        for name, news in next(feed)[0]:
            shown = dict(chat.history(workspace, "9")) if name == "reload" else shown | {name: news}
    left[way] = [it["text"] for it in shown.values() if it]
verdict(not any(left.values()), f"the store has no message, and the device shows {left}")
