"""Each letter applies once (groups.md), also if its lone sender goes back to a copy of its disk.

A lone node's growth was given up. A snapshot is taken. It saves a commit and delivers its letter,
but the reply is lost. It crashes, starts from the snapshot, and the client's own retry saves the
commit. The receiver, in a healthy partition, must have one credit. With `control` it never grew.
With `upgraded` the previous release wrote that disk, so no note shows its age.
"""

from isolation import isolate

isolate(network=True)

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Caller, chosen_pool

from rig import (
    TMP,
    await_listening,
    call,
    free_addrs,
    kill,
    need,
    parse,
    run,
    spawn,
    system,
    verdict,
    within,
)


def value(group, key):
    return parse(call("get", *pool.at, "--group", group, key).stdout)[0].get("value")


def add(key):
    return [{"op": "add", "lane": "", "key": key, "by": 1}]


system("ip", "link", "set", "lo", "up")
pool = chosen_pool()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
if "control" not in sys.argv:
    new, grow = dict(zip("xy", free_addrs(2), strict=True)), ("cluster", "add-replicas")
    # With the wrong --shards they cannot join.
    blank = "serve", "--cluster", pool.name, "--shards", 3
    children = [spawn(*blank, "--dir", TMP / it, "--listen", new[it]) for it in new]
    await_listening(*new.values())
    begun = call(*grow, "--addr", pool.addrs[1], *map("=".join, new.items()), "--timeout", "3s")
    need("the growth goes on" in begun.stderr, f"no growth is under way: {begun.stderr}")
    run(*grow, "--addr", pool.addrs[1], "--abandon")
    for child in children:
        kill(child)
caller = Caller(*pool.at)
need("seq" in caller.ask({"group": sender, "ops": add("k")}), "nothing is saved")
time.sleep(1)
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)

sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
own = (it.split()[3].split(":")[1] for it in sockets if f"pid={caller.child.pid}," in it)
rule = f"type filter hook output priority 0; tcp dport {{ {','.join(own)} }} drop;"
system("nft", f"table ip cut {{ chain out {{ {rule} }}; }}")
letter = {"group": receiver, "ops": add("credit")}
transfer = {"group": sender, "ops": add("debit"), "send": [letter]}
answer = ThreadPoolExecutor().submit(caller.ask, transfer)
need(within(5, lambda: value(receiver, "credit"), 0.01), "the letter did not come")
pool.kill(1)
need(not answer.done(), "the reply came")
shutil.rmtree(pool.dirs[1])
(TMP / "snapshot").rename(pool.dirs[1])
pool.start_lone(1)
heard = answer.result()
is_doubled = within(5, lambda: value(receiver, "credit") == "2", 0.2)
verdict(
    not is_doubled, f"debit {value(sender, 'debit')}, credit {value(receiver, 'credit')}, {heard}"
)
