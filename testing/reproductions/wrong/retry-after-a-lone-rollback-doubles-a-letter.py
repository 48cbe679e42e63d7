"""Each letter applies once (groups.md), also if its lone sender goes back to a copy of its disk.

A snapshot is taken of a running lone node. It saves a commit and delivers its letter, but the reply
is lost. It crashes, and starts from the snapshot, and the client's own retry saves the commit.
The receiver, in a healthy partition, must have one credit. With `control` it keeps its own disk.
With `conflict` the retry fails a condition, and must be unknown.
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

from rig import TMP, call, need, parse, run, system, verdict, within


def value(group, key):
    return parse(call("get", *pool.at, "--group", group, key).stdout)[0].get("value")


def add(key):
    return [{"op": "add", "lane": "", "key": key, "by": 1}]


system("ip", "link", "set", "lo", "up")
pool = chosen_pool()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
caller = Caller(*pool.at)
need("seq" in caller.ask({"group": sender, "ops": add("k")}), "nothing is saved")
time.sleep(1)
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)

if "conflict" in sys.argv:
    run("put", *pool.at, "--group", sender, "later", "1")
sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
own = (it.split()[3].split(":")[1] for it in sockets if f"pid={caller.child.pid}," in it)
rule = f"type filter hook output priority 0; tcp dport {{ {','.join(own)} }} drop;"
system("nft", f"table ip cut {{ chain out {{ {rule} }}; }}")
letter = {"group": receiver, "ops": add("credit")}
transfer = {"group": sender, "ops": add("debit"), "send": [letter]}
if "conflict" in sys.argv:
    transfer["if"] = [{"key": "later", "value": "1"}]
answer = ThreadPoolExecutor().submit(caller.ask, transfer)
need(within(5, lambda: value(receiver, "credit"), 0.01), "the letter did not come")
pool.kill(1)
need(not answer.done(), "the reply came")
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[1])
    (TMP / "snapshot").rename(pool.dirs[1])
pool.start_lone(1)
heard = answer.result()
if "conflict" in sys.argv:
    verdict(heard.get("error") == "unknown", f"the letter came, and the retry heard {heard}")
is_doubled = within(5, lambda: value(receiver, "credit") == "2", 0.2)
verdict(
    not is_doubled, f"debit {value(sender, 'debit')}, credit {value(receiver, 'credit')}, {heard}"
)
