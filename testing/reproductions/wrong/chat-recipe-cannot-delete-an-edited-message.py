"""The manual's recipes, as written, with `keep_for` of 20 seconds. Ann edits her message after 15.
For as long as the message is there she must be able to delete it, and her index `wrote/` must have it.
With `control` she deletes it just after the edit.
"""

import re
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from pools import Pool

import rig
from rig import need, verdict, within
from shardroot import Client, Conflict, Scan

recipes = {}
for block in re.findall(
    r"```python\n(.*?)```",
    (Path(rig.__file__).parents[2] / "docs/building/chat.md").read_text(),
    re.S,
):
    exec(block, recipes)
chat, acme = SimpleNamespace(**recipes), Client(Pool(partitions=1).form().at[1]).group("acme")
chat.keep_for(acme, days=20 / 86_400)
chat.join(acme, "9", "ann")
message = chat.send(acme, "9", "ann", "token", "my address")
time.sleep(15)
chat.edit(acme, "9", message, "ann", "my new address")
if "control" not in sys.argv:
    within(12, lambda: not acme.scan(Scan.prefix("u/ann", "wrote/")).entries)
need(chat.history(acme, "9"), "the message has expired")
index, answer = len(acme.scan(Scan.prefix("u/ann", "wrote/")).entries), "returned"
try:
    chat.delete(acme, "9", message, "ann")
except Conflict:
    answer = "raised Conflict"
left = [it["text"] for _, it in chat.history(acme, "9")]
verdict(not left, f"her index has {index} messages, delete {answer}, and the chat has {left}")
