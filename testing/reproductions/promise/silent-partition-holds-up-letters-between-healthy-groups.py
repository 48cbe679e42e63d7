"""A letter waits only while its own receiver is down or full (P112, P72).

Partition 1 goes silent, and groups of partition 0 write to 600 of its groups. Then one group of
partition 0 writes to another of the same partition. With `control` partition 1 is killed, so that
its connections are refused at once.
"""

import hashlib
import itertools
import signal
import sys
import time

from pools import Pool

from rig import lines, need, run, verdict, within

pool = Pool(replicas=3).form()


def groups_in(partition, count):
    names = (f"g{n}" for n in itertools.count())
    own = (it for it in names if hashlib.sha256(it.encode()).digest()[0] >> 7 == partition)
    found = list(itertools.islice(own, count))
    need(pool.locate(found[0]) == partition, "the positions are shared in another way")
    return found


def send(pairs, key):
    ops = [{"op": "put", "lane": "inbox", "key": key, "value": "hello"}]
    commits = ({"group": it, "ops": [], "send": [{"group": to, "ops": ops}]} for it, to in pairs)
    run("apply", *pool.at, stdin=lines(commits))


def delay(to, key):
    get = lines([{"group": to, "get": {"lane": "inbox", "key": key}}])
    send([(sender, to)], key)
    began = time.monotonic()
    within(70, lambda: run("apply", *pool.at, stdin=get)[0]["value"], 0.1)
    return time.monotonic() - began


(sender, neighbour, *others), far = groups_in(0, 32), groups_in(1, 600)
need(max(delay(neighbour, "before"), delay(far[0], "before")) < 5, "letters are slow anyway")

pool.at = "--addr", ",".join(pool.addrs[:3])
if "control" in sys.argv:
    pool.kill(*pool.nodes(1))
else:
    for node in pool.nodes(1):
        pool.children[node].send_signal(signal.SIGSTOP)
send(zip(itertools.cycle(others), far), "during")
time.sleep(0.5)
took = delay(neighbour, "after")
verdict(took < 5, f"a letter within the healthy partition took {took:.2f} s")
