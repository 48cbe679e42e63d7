"""An erased group's name goes too (retention.md), and `erase` and a wait for the history need no purge
(guides.md). A group sends a letter, which arrives, and is erased. No file may then have its name.
With `control` it sends none. With `long` the wait outlasts the kept letter.
"""

import os
import sys

from pools import Pool

from rig import lines, need, run, verdict, within

pool = Pool("--history", "3s").form()
name, receiver = pool.group_in(0, os.urandom(12).hex()), pool.group_in(1)
ops = [{"op": "put", "lane": "", "key": "k", "value": "v"}]
letters = [] if "control" in sys.argv else [{"group": receiver, "ops": ops}]
run("apply", *pool.at, stdin=lines([{"group": name, "ops": ops, "send": letters}]))


def holders():
    files = [file for folder in pool.dirs for file in folder.rglob("*") if file.is_file()]
    try:
        return ["/".join(file.parts[-3:]) for file in files if name.encode() in file.read_bytes()]
    except FileNotFoundError:
        return holders()


need(holders(), "the name cannot be seen in any file")
run("erase", *pool.at, "--group", name)
seconds = 680 if "long" in sys.argv else 30
within(seconds, lambda: not holders(), 5)
verdict(not holders(), f"up to {seconds} s after the erasure, its name is in {holders()}")
