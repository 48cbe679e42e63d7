"""Bug 1122: if dumps of a sender and then of its receiver exit 0, they have each letter.

A lone receiver starts on a snapshot from before a letter, while the sender's partition is paused.
The operator moves the group off that node, and restarts the node. Then all is well again, and both
groups are dumped. With `control` the group stays.
The previous release wrote that disk, so no note shows the rollback.
"""

import shutil
import signal
import sys
import time

from pools import UpgradedPool

from rig import TMP, call, lines, need, parse, run, stop, verdict, within

pool = UpgradedPool(partitions=3).form()
sender, receiver = pool.group_in(2, "s"), pool.group_in(1, "r")
ops = [{"op": "add", "key": "n", "by": 1}]


def dump(group):
    return call("dump", *pool.at, "--group", group)


run("put", *pool.at, "--group", receiver, "k", "v")
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)
letter = {"group": receiver, "ops": ops}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": ops, "send": [letter]}]))
need(within(20, lambda: not dump(sender).returncode), "the letter did not arrive")
time.sleep(3)
pool.kill(1)
pool.children[2].send_signal(signal.SIGSTOP)
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
pool.start(1)
run("get", *pool.at, "--group", receiver, "k")
if "control" not in sys.argv:
    pool.move(receiver, 0)
time.sleep(15)
stop(pool.children[1])
pool.start(1)
pool.children[2].send_signal(signal.SIGCONT)
time.sleep(5)
done = [dump(it) for it in (sender, receiver)]
codes, keys = [it.returncode for it in done], [it.get("key") for it in parse(done[1].stdout)[1:]]
verdict(any(codes) or "n" in keys, f"the dumps exit {codes}, and the receiver's has {keys}")
