"""A refused commit has had no effect, also under an identity that no client's `identity()` made.

A commit's letter arrives. Its lone node starts from an earlier snapshot, and grows to three. A
repeat of the commit must not be refused. With `control` the node does not grow.
"""

import shutil
import signal
import sys

from pools import Caller, Pool

from rig import TMP, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
born = run("locate", *pool.at, "--group", sender)[0]["born"]
letter = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}
commit = {"group": sender, "ops": [], "send": [letter], "id": {"client": "a", "n": 1, "born": born}}
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)
need("seq" in Caller(*pool.at).ask(commit), "it was not saved")
need(within(20, lambda: run("dump", *pool.at, "--group", receiver)[1:]), "the letter did not come")
pool.kill(1)
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
pool.start(1)
run("put", *pool.at, "--group", sender, "k", "v")
if "control" not in sys.argv:
    pool.grow(1)
heard = Caller(*pool.at).ask(commit)
verdict(heard.get("error") != "refused", f"the letter came, and the repeat heard {heard}")
