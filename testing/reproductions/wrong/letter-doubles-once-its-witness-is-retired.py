"""Each letter applies once (groups.md), also if a lone sender and the catalogue go back together.

As the script of bug 1286, but once the letter has come, its receiver moves on and the partition that took
the sender's note is retired. Every other node is up. With `control` that partition is only emptied.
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
pool = Pool("--history", "2s", partitions=3).form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(2, "r")
run("put", *pool.at, "--group", sender, "k", "v")
born = run("locate", *pool.at, "--group", sender)[0]["born"]
transfer = {
    "group": sender,
    "id": {"client": "api", "n": 1, "born": born},
    "ops": add("debit"),
    "send": [{"group": receiver, "ops": add("credit")}],
}
time.sleep(2)
nodes = 1, 3, 4, 5
for n in nodes:
    pool.children[n].send_signal(signal.SIGSTOP)
for n in nodes:
    shutil.copytree(pool.dirs[n], pool.dirs[n].with_suffix(".old"))
for n in nodes:
    pool.children[n].send_signal(signal.SIGCONT)

run("apply", *pool.at, stdin=lines([transfer]))
need(within(20, credit), "the letter did not come")
for name in (f"x{n}" for n in range(40)):
    if pool.locate(name) == 2:
        pool.move(name, 0)
pool.move(receiver, 0)
if "control" not in sys.argv:
    pool.retire(2)
pool.kill(*nodes)
for n in nodes:
    shutil.rmtree(pool.dirs[n])
    pool.dirs[n].with_suffix(".old").rename(pool.dirs[n])
pool.start(*nodes[1:])
is_noticed = pool.start_lone(1)
run("put", *pool.at, "--group", sender, "k", "w")
heard = call("apply", *pool.at, stdin=lines([transfer])).stdout
if parse(heard)[0].get("error") == "refused":
    del transfer["id"]
    run("apply", *pool.at, stdin=lines([transfer]))
# It is noticed at the latest when it next writes to the receiver.
if not is_noticed:
    within(20, lambda: accept_old_disks(pool.addrs[1], 1), 1)
is_doubled = within(20, lambda: credit() == "2", 0.2)
verdict(
    not is_doubled,
    f"credit {credit()}, noticed at its start: {is_noticed}, and the retry heard {heard.strip()}",
)
