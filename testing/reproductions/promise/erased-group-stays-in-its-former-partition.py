"""A group moves, and is later erased as the guide says: `erase`, and a wait for the history. No
node's files may then have its value. With `control` it does not move.
"""

import os
import sys

from pools import Pool

from rig import call, lines, need, run, verdict, within

pool, secret = Pool("--history", "4s").form(), os.urandom(16).hex()
name = pool.group_in(0)
group = (*pool.at, "--group", name)
others = (
    {"group": f"other{n}", "ops": [{"op": "put", "key": "m/1", "value": "hi"}]} for n in range(500)
)
run("apply", *pool.at, stdin=lines(others))
run("put", *group, "m/1", secret)
if "control" not in sys.argv:
    pool.move(name, 1)
need(within(60, lambda: "sealed" not in call("ranges", *pool.at).stdout, 0.5), "the copy stays")


def holders():
    files = [file for folder in pool.dirs for file in folder.rglob("*") if file.is_file()]
    try:
        return ["/".join(file.parts[-3:]) for file in files if secret.encode() in file.read_bytes()]
    except FileNotFoundError:
        return holders()


need(holders(), "the value cannot be seen in any file")
run("erase", *group)
within(40, lambda: not holders(), 1)
verdict(not holders(), f"ten histories after the erasure, it is in {holders()}")
