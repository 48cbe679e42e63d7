"""`dump --dir` "fails in a directory with no node, which may be a copy from before a letter arrived"
(moves.md, Q221, Q66).

As for bug 1750, a lone receiver's directory is copied, and the receiver then gets a letter. The pool is dumped
with the manual's command, `dump --dir D --groups --sealed --within 10m`, from the sender's directory and the
copy. Both are loaded into a new pool. If all exit with 0, that must have the letter. With `control` the
receiver's own directory is dumped.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, lines, need, parse, run, stop, verdict, within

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
    pool.return_root(0), pool.return_root(1)
    dumps[group] = call("dump", "--groups", "--sealed", "--within", "10m", *where)
    return dumps[group].returncode == 0


need(
    within(30, lambda: dump(sender, "--dir", pool.dirs[1])),
    f"the sender cannot be dumped: {dumps[sender].stderr}",
)
where = ("--dir", pool.dirs[0]) if "control" in sys.argv else ("--dir", TMP / "copy")
if not dump(receiver, *where):
    verdict(True, f"the dump is refused: {dumps[receiver].stderr}")
pool.kill()
new = Pool(partitions=1, name="new").form()
for group, done in dumps.items():
    if (loaded := call("load", *new.at, "--group", group, stdin=done.stdout)).returncode:
        verdict(True, f"the load is refused: {loaded.stderr}")
debit = run("get", *new.at, "--group", sender, "debit")[0]["value"]
credit = run("get", *new.at, "--group", receiver, "credit")[0]["value"]
stale = parse(dumps[receiver].stdout)[0]["stale"]
verdict(
    debit == credit,
    f"all exit with 0, and stale is {stale}; the debit is {debit}, and the credit {credit}",
)
