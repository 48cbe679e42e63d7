"""Each letter applies once (groups.md), also if a lone sender and the catalogue go back together.

A snapshot is taken of a lone node and of the catalogue's three. The node saves a commit and delivers
its letter. All four start from the snapshot, and the commit is sent again under its identity. If
that is refused, it is sent as a new commit, as the refusal advises. The receiver, in a healthy
partition, must have one credit. With `control` the catalogue keeps its disks.
"""

from isolation import isolate

isolate(network=True)

import shutil
import signal
import sys
import time

from pools import Pool

from rig import call, lines, need, parse, run, system, verdict, within


def credit():
    return parse(call("get", *pool.at, "--group", receiver, "credit").stdout)[0].get("value")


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
nodes = [1] if "control" in sys.argv else [1, 2, 3, 4]
for n in nodes:
    pool.children[n].send_signal(signal.SIGSTOP)
for n in nodes:
    shutil.copytree(pool.dirs[n], pool.dirs[n].with_suffix(".old"))
for n in nodes:
    pool.children[n].send_signal(signal.SIGCONT)

run("apply", *pool.at, stdin=lines([transfer]))
need(within(20, credit), "the letter did not come")
pool.kill(*nodes)
for n in nodes:
    shutil.rmtree(pool.dirs[n])
    pool.dirs[n].with_suffix(".old").rename(pool.dirs[n])
pool.start(*nodes[1:])
pool.start_lone(1)
run("put", *pool.at, "--group", sender, "k", "w")
heard = call("apply", *pool.at, stdin=lines([transfer])).stdout
if parse(heard)[0].get("error") == "refused":
    del transfer["id"]
    run("apply", *pool.at, stdin=lines([transfer]))
is_doubled = within(8, lambda: credit() == "2", 0.2)
verdict(not is_doubled, f"credit {credit()}, and the retry heard {heard.strip()}")
