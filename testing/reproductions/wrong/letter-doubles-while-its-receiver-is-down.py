"""Known fault K41. Each letter applies once (groups.md), and so does a retried commit.

A lone sender and the catalogue go back to snapshots, while the receiver is down. A client whose answer
was lost retries by itself. The receiver returns, and the operator does what `cluster status` asks.
The receiver must have one credit. With `control` it stays up.
"""

from isolation import isolate

isolate(network=True)

import shutil
import signal
import subprocess
import sys
import time

from pools import Pool

from rig import (
    accept_old_disks,
    call,
    lines,
    need,
    next_line,
    parse,
    spawn,
    system,
    verdict,
    within,
)


def value(group: str, key: str) -> object:
    found = parse(call("get", *pool.at, "--group", group, key, "--timeout", "5s").stdout)
    return found[0].get("value") if found else None


def add(key: str) -> list[dict]:
    return [{"op": "add", "lane": "", "key": key, "by": 1}]


def send(request: dict) -> None:
    client.stdin.write(lines([{"group": sender, **request}]).encode())
    client.stdin.flush()


system("ip", "link", "set", "lo", "up")
hook = (
    "type filter hook output priority 0; ct state new meta skgid 61000 ct mark set 1; jump drops;"
)
system("nft", f"table ip cuts {{ chain drops {{ }}; chain out {{ {hook} }}; }}")
pool = Pool().form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=61000)
client = spawn("apply", *pool.at, "--timeout=120s", **pipes)
send({"ops": [{"op": "put", "key": "k", "value": "v"}]})
need("seq" in next_line(client), "nothing is saved")
time.sleep(2)
nodes, is_away = [1, 2, 3, 4], "control" not in sys.argv
for n in nodes:
    pool.children[n].send_signal(signal.SIGSTOP)
for n in nodes:
    shutil.copytree(pool.dirs[n], pool.dirs[n].with_suffix(".old"))
for n in nodes:
    pool.children[n].send_signal(signal.SIGCONT)

system("nft", "add rule ip cuts drops ct mark 1 ct direction reply drop")
send({"ops": add("debit"), "send": [{"group": receiver, "ops": add("credit")}]})
need(within(20, lambda: value(receiver, "credit")), "the letter did not come")
pool.kill(*nodes, *[0] * is_away)
for n in nodes:
    shutil.rmtree(pool.dirs[n])
    pool.dirs[n].with_suffix(".old").rename(pool.dirs[n])
pool.start(*nodes[1:])
pool.start_lone(1)
call("put", *pool.at, "--group", sender, "k", "w", "--timeout", "10s")  # Any other commit.
system(
    "nft",
    "flush chain ip cuts out; add rule ip cuts out ct mark 1 meta l4proto tcp reject with tcp reset",
)
heard = next_line(client, 40)
if is_away:
    pool.start(0)
    within(20, lambda: accept_old_disks(pool.addrs[1], 1))
need(within(60, lambda: value(sender, "k") and value(receiver, "credit")), "the pool is not back")
within(10, lambda: value(receiver, "credit") == "2", 0.2)
debit, credit = value(sender, "debit"), value(receiver, "credit")
verdict(credit == "1", f"the debit is {debit}, and the credit {credit}; the retry heard {heard}")
