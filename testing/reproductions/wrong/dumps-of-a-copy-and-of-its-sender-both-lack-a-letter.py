"""Known fault K62. "No crash can keep" a commit and lose its letter, and a dump "fails while its group has
any" letter that the receiver's may lack (moves.md).

A lone receiver is stopped, and its directory is copied. It runs again, and gets a letter. The sender is
dumped, and then the copy, in the manual's order. Both are loaded into a new pool. If all exit with 0, that
must have the letter. With `control` the receiver's own directory is dumped.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, lines, need, run, stop, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
run("put", *pool.at, "--group", receiver, "k", "v")
stop(pool.children[0])
shutil.copytree(pool.dirs[0], TMP / "copy")
need(not pool.start_lone(0), "it takes its own disk for an old one")
letter = {"group": receiver, "ops": [{"op": "add", "key": "credit", "by": 1}]}
commit = {"group": sender, "ops": [{"op": "add", "key": "debit", "by": 1}], "send": [letter]}
run("apply", *pool.at, stdin=lines([commit]))
dumps = {}


def dump(group: str, *where: object) -> bool:
    dumps[group] = call("dump", "--group", group, *where)
    return dumps[group].returncode == 0


need(
    within(30, lambda: dump(sender, "--dir", pool.dirs[1], *pool.at)), "the sender cannot be dumped"
)
where = ("--dir", pool.dirs[0], *pool.at) if "control" in sys.argv else ("--dir", TMP / "copy")
if not dump(receiver, *where):
    verdict(True, f"the dump is refused: {dumps[receiver].stderr}")
pool.kill()
new = Pool(partitions=1, name="new").form()
for group, done in dumps.items():
    if (loaded := call("load", *new.at, "--group", group, stdin=done.stdout)).returncode:
        verdict(True, f"the load is refused: {loaded.stderr}")
debit = run("get", *new.at, "--group", sender, "debit")[0]["value"]
credit = run("get", *new.at, "--group", receiver, "credit")[0]["value"]
verdict(debit == credit, f"all exit with 0; the debit is {debit}, and the credit {credit}")
