"""A lone node on an old disk never outbids a group's owner (bug 710), also while it grows.

As `growing-nodes-old-disk-takes-a-moved-group-back`, but a neighbour of the group is written and
moved while the owner is paused. The owner's saved put must stay. With `control` nothing grows.
"""

from isolation import isolate

isolate(network=True)

import os
import shutil
import signal
import sys
import time

from pools import Caller, Pool

from rig import TMP, await_listening, call, free_addrs, lines, need, run, spawn, system, verdict


def put(key, value):
    return {"group": group, "ops": [{"op": "put", "key": key, "value": value}]}


def get(caller, key):
    answer = caller.ask({"group": group, "get": {"key": key}})
    need("error" not in answer, f"a read failed: {answer}")
    return answer["value"]


system("ip", "link", "set", "lo", "up")
pool = Pool("--history", "1s", partitions=3).form()
group, neighbour, home = "acme", "g3208", pool.locate("acme")  # Their positions lie side by side.
away, third = (home + 1) % 3, (home + 2) % 3
bulk, first = pool.group_in(home, "bulk"), ("--addr", pool.addrs[home])
ballast = (put(f"k{n}", os.urandom(50_000).hex()) | {"group": bulk} for n in range(300))
run("apply", *pool.at, stdin=lines([*ballast, put("k", "old")]))
time.sleep(5)  # History expires, so the new nodes must fetch files.
if "control" not in sys.argv:
    new = dict(zip("xy", free_addrs(2), strict=True))
    for zone, addr in new.items():
        where = "--dir", TMP / zone, "--listen", addr
        spawn("serve", "--cluster", pool.name, *where, "--fetch-rate", "1MiB")
    await_listening(*new.values())
    spawn("cluster", "add-replicas", *first, *map("=".join, new.items()))
    time.sleep(2)
    need(new["x"] in call("cluster", "status", *first).stdout, "the growth has not begun")
pool.children[home].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[home], TMP / "snapshot")
pool.children[home].send_signal(signal.SIGCONT)

pool.move(group, away)
run("apply", *pool.at, stdin=lines([put("k", "new")]))
pool.kill(home)
shutil.rmtree(pool.dirs[home])
(TMP / "snapshot").rename(pool.dirs[home])
pool.start(home)
# The group's own partition is slow for a moment, so the outcome rests on no race.
pool.children[away].send_signal(signal.SIGSTOP)
await_listening(first[1])
until = time.time() + 10
while time.time() < until:
    call("put", *first, "--group", neighbour, "k", "v", "--timeout", "1s")
call("cluster", "move", *first, "--group", neighbour, "--to", third, "--timeout", "20s")
pool.children[away].send_signal(signal.SIGCONT)

time.sleep(15)
value = get(Caller(*pool.at), "k")
verdict(value == "new", f"the group has {value!r}")
