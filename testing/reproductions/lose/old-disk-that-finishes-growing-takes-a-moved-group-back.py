"""A lone node on an old disk serves no group that has moved away (709, 1149), nor do its new peers.

A snapshot is taken of a lone node. A group moves away, and is written there. The node starts on the
snapshot while that partition is paused, and rightly waits. But it grows to three, and is then
restarted. With `control` the owner is paused only after that growth. With `growing` the growth has
begun before the snapshot, and ends by itself.
"""

import os
import shutil
import signal
import sys
import time

from pools import Caller, chosen_pool

from rig import (
    TMP,
    await_listening,
    call,
    free_addrs,
    lines,
    need,
    parse,
    run,
    spawn,
    verdict,
    within,
)


def put(key, value):
    return {"group": group, "ops": [{"op": "put", "key": key, "value": value}]}


def get(caller, key):
    answer = caller.ask({"group": group, "get": {"key": key}})
    need("error" not in answer, f"a read failed: {answer}")
    return answer["value"]


def start_new(*flags):
    blank = "serve", "--cluster", pool.name, *flags
    children = [spawn(*blank, "--dir", TMP / it, "--listen", new[it]) for it in new]
    await_listening(*new.values())
    return children


def has_grown():
    found = parse(call("status", *first).stdout)
    return sum(node["role"] == "follower" for it in found for node in it.get("nodes", [])) == 2


pool = chosen_pool("--history", "1s")
group, bulk, first = pool.group_in(0), pool.group_in(0, "bulk"), ("--addr", pool.addrs[0])
ballast = (put(f"k{n}", os.urandom(50_000).hex()) | {"group": bulk} for n in range(300))
run("apply", *pool.at, stdin=lines([*ballast, put("k", "old")]))
new = dict(zip("xy", free_addrs(2), strict=True))
grow = "cluster", "add-replicas", *first, *map("=".join, new.items())
if "growing" in sys.argv:
    start_new("--fetch-rate", "1MiB")
    command = spawn(*grow)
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
if "control" not in sys.argv:
    pool.children[1].send_signal(signal.SIGSTOP)
pool.start_lone(0)
if "growing" not in sys.argv:
    start_new()
    await_listening(pool.addrs[0])
    command = spawn(*grow)
# The growth may wait for the owner, but must end once that answers.
if not within(40, has_grown, 0.5):
    pool.children[1].send_signal(signal.SIGCONT)
need(within(150, has_grown, 0.5), f"it does not grow: {call('status', *first).stdout[-250:]}")
time.sleep(3)
pool.children[1].send_signal(signal.SIGSTOP)
pool.kill(0)
pool.start(0)
early = Caller("--addr", ",".join(new.values()), "--timeout", "10s")
read = early.ask({"group": group, "get": {"key": "k"}}).get("value")
saved = 0
while saved < 100 and "seq" in early.ask(put("later", str(saved + 1))):
    saved += 1
pool.children[1].send_signal(signal.SIGCONT)

time.sleep(15)
late = Caller(*pool.at)
value, later = get(late, "k"), int(get(late, "later") or 0)
verdict(
    read != "old" and value == "new" and later >= saved,
    f"k was saved as new, read as {read}, and is now {value}; {later} of {saved} later puts stay",
)
