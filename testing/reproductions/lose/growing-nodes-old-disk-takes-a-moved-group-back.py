"""A lone node on an old disk serves no group that has moved away (bug 709), also while it grows.

A snapshot is taken of a lone node while its two new nodes copy from it. A group moves away, and is
written at its new partition, which has no fault. The first node starts on the snapshot. Nobody may
be given the old value, and no saved commit may be lost. With `control` the node does not grow.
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
pool = Pool("--history", "1s").form()
group, bulk, first = pool.group_in(0), pool.group_in(0, "bulk"), ("--addr", pool.addrs[0])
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
pool.children[0].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[0], TMP / "snapshot")
pool.children[0].send_signal(signal.SIGCONT)

pool.move(group, 1)
run("apply", *pool.at, stdin=lines([put("k", "new")]))
pool.kill(0)
shutil.rmtree(pool.dirs[0])
(TMP / "snapshot").rename(pool.dirs[0])
pool.start(0)
# The group's own partition is slow for a moment, so the outcome rests on no race.
pool.children[1].send_signal(signal.SIGSTOP)
await_listening(first[1])
early = Caller(*first, "--timeout", "3s")
read = early.ask({"group": group, "get": {"key": "k"}}).get("value")
saved = 0
while saved < 1000 and "seq" in early.ask(put("later", str(saved + 1))):
    saved += 1
pool.children[1].send_signal(signal.SIGCONT)

time.sleep(15)
late = Caller(*pool.at)
value, later = get(late, "k"), int(get(late, "later") or 0)
verdict(
    read != "old" and value == "new" and later >= saved,
    f"k was saved as new, read as {read}, and is now {value}; {later} of {saved} later puts stay",
)
