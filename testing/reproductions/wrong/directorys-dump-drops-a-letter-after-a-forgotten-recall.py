"""A sender hears of a lone receiver's rollback, so that `dump --dir` drops no letter (bug 1204).

A lone receiver starts on a snapshot from before a letter, while the sender's partition is paused. The
node grows to three, and is lost. With `emptied`, all its ranges leave and it restarts. Nothing asks
the sender for a dump, so only a recall can bring the letter before its next search, in 300 s.
The previous release wrote that disk, so no note shows the rollback.
"""

import shutil
import signal
import sys
import time

from pools import UpgradedPool

from rig import TMP, call, lines, need, run, stop, verdict, within

pool = UpgradedPool(partitions=3).form()
sender, receiver = pool.group_in(2, "s"), pool.group_in(1, "r")
ops = [{"op": "add", "key": "n", "by": 1}]


def has_come():
    return '"1"' in call("get", "--addr", pool.addrs[0], "--group", receiver, "n").stdout


def ranges():
    return run("ranges", "--addr", pool.addrs[1], "--partition", 1)


run("put", *pool.at, "--group", receiver, "k", "v")
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)
letter = {"group": receiver, "ops": ops}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": ops, "send": [letter]}]))
dump = "dump", *pool.at, "--group", sender
need(within(20, lambda: not call(*dump).returncode), "the letter did not arrive")
time.sleep(3)
pool.kill(1)
pool.children[2].send_signal(signal.SIGSTOP)
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
pool.start(1)
run("get", *pool.at, "--group", receiver, "k")
if "emptied" in sys.argv:
    for it in ranges():
        run("cluster", "move", "--addr", pool.addrs[0], "--range", it["positions"], "--to", 0)
    need(within(60, lambda: not ranges(), 0.5), "its old copies stay")
else:
    pool.grow(1)
time.sleep(12)
stop(pool.children[1])
if "emptied" in sys.argv:
    pool.start(1)
pool.children[2].send_signal(signal.SIGCONT)
verdict(within(60, has_come, 0.5), "the letter comes again within a minute")
