"""A lone receiver that has gone back is dumped only once its letters have come again."""

import shutil
import signal
import time

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

pool = Pool(partitions=3).form()
sender, receiver = pool.group_in(2, "s"), pool.group_in(1, "r")
ops = [{"op": "put", "key": "n", "value": "letter"}]
run("put", *pool.at, "--group", receiver, "k", "v")
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)
commit = {"group": sender, "ops": ops, "send": [{"group": receiver, "ops": ops}]}
run("apply", *pool.at, stdin=lines([commit]))
need(within(20, lambda: not call("dump", *pool.at, "--group", sender).returncode), "no letter came")
time.sleep(3)
pool.kill(1)
pool.children[2].send_signal(signal.SIGSTOP)
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
need(pool.start_lone(1), "the old disk went unnoticed")
pool.children[2].send_signal(signal.SIGCONT)
dumped = run("dump", *pool.at, "--group", receiver)
verdict(any(it.get("value") == "letter" for it in dumped), f"the dump is {dumped}")
