"""A dump of a group fails while letters that it sent may not have arrived, with `--dir` too.

A letter arrives, and its lone receiver then starts on an earlier copy of its directory. Twenty seconds
later the sender's directory is dumped, and then the receiver. If both exit 0, the receiver must have
the letter, which its sender still keeps. With `control` the sender is restarted first.
With `upgraded` the catalogue is of the previous release, and takes no notes.
"""

import shutil
import sys
import time

from pools import chosen_pool

from rig import TMP, call, lines, need, run, stop, verdict, within

pool = chosen_pool()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
ops = [{"op": "put", "lane": "", "key": "letter", "value": "v"}]


def has_come():
    return any(it.get("key") == "letter" for it in run("dump", *pool.at, "--group", receiver))


run("put", *pool.at, "--group", receiver, "k", "v")
stop(pool.children[1])
shutil.copytree(pool.dirs[1], TMP / "copy")
pool.start(1)
commit = {"group": sender, "ops": ops, "send": [{"group": receiver, "ops": ops}]}
run("apply", *pool.at, stdin=lines([commit]))
need(within(20, has_come), "the letter did not come")
time.sleep(5)
stop(pool.children[1])
shutil.rmtree(pool.dirs[1])
(TMP / "copy").rename(pool.dirs[1])
pool.start_lone(1)
if "control" in sys.argv:
    stop(pool.children[0])
    pool.start(0)
within(20, has_come, 0.5)
time.sleep(0.5)
pool.return_root(0)
code = call("dump", "--dir", pool.dirs[0], "--group", sender).returncode
is_there = has_come()
verdict(
    code or is_there, f"the sender's dump exits {code}; the receiver has the letter: {is_there}"
)
