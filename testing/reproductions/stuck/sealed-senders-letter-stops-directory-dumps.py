"""`dump --groups --sealed` must work once every letter has arrived, also if its sender has moved."""

import sys
import time

from pools import Pool

from rig import call, lines, need, run, verdict, within


def has_arrived():
    got = call("dump", *pool.at, "--group", receiver)
    return "hello" in got.stdout


pool = Pool(partitions=3, replicas=3).form(linger="5m")  # The default.
sender, receiver = pool.group_in(0), pool.group_in(2)
if "control" not in sys.argv:
    pool.kill(*pool.nodes(2))  # It only keeps the letter on its way during the seal.
letter = {"group": receiver, "ops": [{"op": "put", "lane": "c", "key": "k", "value": "hello"}]}
debit = {"op": "put", "key": "k", "value": "debit"}
run("apply", *pool.at, "--group", sender, stdin=lines([{"ops": [debit], "send": [letter]}]))
time.sleep(1)
pool.move(sender, 1)
if "control" not in sys.argv:
    pool.start(*pool.nodes(2))
need(within(60, has_arrived), "the letter did not arrive")
need(within(20, lambda: not call("dump", *pool.at, "--group", sender).returncode), "it still waits")

tries = []


def dumps(partition):
    pool.return_root(partition)
    directory = pool.dirs[pool.nodes(partition)[0]]
    tries.append(call("dump", "--dir", directory, "--groups", "--sealed", "--within", "1s"))
    return tries[-1].returncode == 0


for partition, text in enumerate(["", "debit", "hello"]):
    if not (within(20, lambda it=partition: dumps(it)) and text in tries[-1].stdout):
        verdict(False, f"no dump of partition {partition} has {text!r}: {tries[-1].stderr[:200]}")
verdict(True, "the three dumps have the sender's key and its letter")
