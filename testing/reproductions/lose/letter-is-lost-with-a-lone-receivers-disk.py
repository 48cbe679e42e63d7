"""A letter comes again, once, if its lone receiver goes on from a disk that lacks it.

The receiver starts on a snapshot while the sender's partition is paused. Its loss is accepted, and it
grows to three. Until the letter is back, no dump of the sender and then the receiver may lack it.
With `catalogue` that is paused before the letter is sent, which must then stay at its lone sender.
"""

import shutil
import signal
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, parse, run, verdict, within

pool = Pool(partitions=3).form()
sender, receiver = pool.group_in(2, "s"), pool.group_in(1, "r")
ops = [{"op": "add", "key": "n", "by": 1}]


def count(group):
    found = parse(call("get", *pool.at, "--group", group, "n", "--timeout", "3s").stdout)
    return found[0].get("value") if found else None


def tell(word, *nodes):
    for n in nodes:
        pool.children[n].send_signal(word)


def send():
    letter = {"group": receiver, "ops": ops}
    run("apply", *pool.at, stdin=lines([{"group": sender, "ops": ops, "send": [letter]}]))


run("put", *pool.at, "--group", receiver, "k", "v")
if "catalogue" in sys.argv:
    tell(signal.SIGSTOP, 3, 4, 5)
    send()
    time.sleep(3)
    early = [count(sender), count(receiver)]
    tell(signal.SIGCONT, 3, 4, 5)
    has_come = within(60, lambda: count(receiver) == "1", 0.2)
    verdict(early == ["1", None] and has_come, f"meanwhile {early}, and it came: {has_come}")

tell(signal.SIGSTOP, 1)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
tell(signal.SIGCONT, 1)
send()
need(within(20, lambda: not call("dump", *pool.at, "--group", sender).returncode), "no letter came")
pool.kill(1)
tell(signal.SIGSTOP, 2)
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
is_noticed = pool.start_lone(1)
tell(signal.SIGCONT, 2)
done = [call("dump", *pool.at, "--group", it) for it in (sender, receiver)]
is_dumped = any(it.returncode for it in done) or '"n"' in done[1].stdout
pool.grow(1)
within(60, lambda: count(receiver), 0.2)
time.sleep(2)
verdict(
    is_noticed and is_dumped and count(receiver) == "1",
    f"noticed {is_noticed}, dumped {is_dumped}, and the receiver has {count(receiver)}",
)
