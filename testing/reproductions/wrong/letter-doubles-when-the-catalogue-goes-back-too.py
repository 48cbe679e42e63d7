"""Each letter applies once (groups.md), also if a lone sender and the catalogue go back together.

A snapshot is taken of a lone node and of the catalogue's three. The node saves a commit and delivers
its letter. All four start from the snapshot, and the commit is sent again under its identity. If
that is refused, it is sent as a new commit, as the refusal advises. The receiver, in a healthy
partition, must have one credit. With `control` the catalogue keeps its disks. With `away` the receiver
is down during the retry, and the sender must be stopped once it returns. With `receiver` it is the
receiver that goes back, which must be noticed, and its letter must come again.
"""

from isolation import isolate

isolate(network=True)

import shutil
import signal
import sys
import time

from pools import Pool

from rig import accept_old_disks, call, lines, need, parse, run, system, verdict, within


def credit():
    found = parse(call("get", *pool.at, "--group", receiver, "credit").stdout)
    return found[0].get("value") if found else None


def add(key):
    return [{"op": "add", "lane": "", "key": key, "by": 1}]


system("ip", "link", "set", "lo", "up")
pool = Pool().form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
run("put", *pool.at, "--group", sender, "k", "v")
born = run("locate", *pool.at, "--group", sender)[0]["born"]
transfer = {
    "group": sender,
    "id": {"client": "api", "n": 1, "born": born},
    "ops": add("debit"),
    "send": [{"group": receiver, "ops": add("credit")}],
}
time.sleep(2)
old = 0 if "receiver" in sys.argv else 1
nodes = [old] if "control" in sys.argv else [old, 2, 3, 4]
for n in nodes:
    pool.children[n].send_signal(signal.SIGSTOP)
for n in nodes:
    shutil.copytree(pool.dirs[n], pool.dirs[n].with_suffix(".old"))
for n in nodes:
    pool.children[n].send_signal(signal.SIGCONT)

run("apply", *pool.at, stdin=lines([transfer]))
need(within(20, credit), "the letter did not come")
pool.kill(*nodes, *[0] * ("away" in sys.argv))
for n in nodes:
    shutil.rmtree(pool.dirs[n])
    pool.dirs[n].with_suffix(".old").rename(pool.dirs[n])
pool.start(*nodes[1:])
is_noticed = pool.start_lone(old)
if "receiver" in sys.argv:
    verdict(
        is_noticed and within(30, lambda: credit() == "1"),
        f"credit {credit()}, noticed: {is_noticed}",
    )
run("put", *pool.at, "--group", sender, "k", "w")
heard = call("apply", *pool.at, stdin=lines([transfer])).stdout
if parse(heard)[0].get("error") == "refused":
    del transfer["id"]
    run("apply", *pool.at, stdin=lines([transfer]))
if "away" in sys.argv:
    pool.start(0)
    if not within(60, lambda: accept_old_disks(pool.addrs[1], 1)):
        verdict(False, "the old disk goes on serving")
is_doubled = within(8, lambda: credit() == "2", 0.2)
verdict(not is_doubled, f"credit {credit()}, and the retry heard {heard.strip()}")
