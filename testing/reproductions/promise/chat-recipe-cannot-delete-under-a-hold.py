"""Under a legal hold, "users edit and delete as usual" (holds.md), and the chat recipes run as
written (Q159). This runs the manual's own `delete` in a held workspace. With `control` it is not held.
"""

import re
import sys
from pathlib import Path

from pools import Pool

import rig
import shardroot
from rig import need, run, verdict

manual = (Path(rig.__file__).parents[2] / "docs/building/chat.md").read_text()
recipes: dict = {}
for block in re.findall(r"```python\n(.*?)```", manual, re.S):
    exec(block, recipes)

pool = Pool(partitions=1).form()
with shardroot.Client(pool.at[1]) as client:
    acme = client.group("acme")
    recipes["join"](acme, "9", "eve")
    message = recipes["send"](acme, "9", "eve", "token", "sell at noon")
    need(recipes["history"](acme, "9"), "the message was not sent")
    if "control" not in sys.argv:
        run("legal-hold", "set", *pool.at, "--group", "acme", "--name", "case-114")
    try:
        recipes["delete"](acme, "9", message, "eve")
    except shardroot.Refused as refused:
        verdict(False, f"the author's delete is refused: {refused}")
    verdict(not recipes["history"](acme, "9"), "the author's delete returned")
