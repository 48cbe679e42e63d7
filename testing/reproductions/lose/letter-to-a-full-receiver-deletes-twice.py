"""Each letter applies once (groups.md), and so does a retried commit.

A letter deletes a key at a receiver whose disk is full. Room is made, and the key is saved again. The lone
sender and the catalogue go back to snapshots, and a client whose answer was lost retries by itself. The
operator does what `cluster status` asks. The key must stay. With `control` the disk is never full.
"""

from isolation import isolate

isolate(network=True)

import os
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
    mount,
    need,
    next_line,
    parse,
    run,
    spawn,
    system,
    verdict,
    within,
)


def read(group: str, key: str) -> list[object]:
    found = parse(call("get", *pool.at, "--group", group, key, "--timeout", "5s").stdout)
    return [it.get("value") for it in found]


def send(request: dict) -> None:
    client.stdin.write(lines([{"group": sender, **request}]).encode())
    client.stdin.flush()


def takes(count: int, size: int) -> bool:
    put = {"op": "put", "key": "bulk", "value": os.urandom(size).hex()}
    text = lines({"ops": [{**put, "key": os.urandom(8).hex()}]} for _ in range(count))
    return '"seq"' in call("apply", *pool.at, "--group", bulk, stdin=text).stdout


system("ip", "link", "set", "lo", "up")
hook = (
    "type filter hook output priority 0; ct state new meta skgid 61000 ct mark set 1; jump drops;"
)
system("nft", f"table ip cuts {{ chain drops {{ }}; chain out {{ {hook} }}; }}")
pool = Pool()
pool.kill(0)
disk = mount("disk", "-t", "tmpfs", "-o", "size=100m", "tmpfs")
pool.dirs[0] = disk / "store"
pool.start(0)
pool.form()
sender, receiver, bulk = pool.group_in(1, "s"), pool.group_in(0, "r"), pool.group_in(0, "bulk")
run("put", *pool.at, "--group", receiver, "status", "old")
if "control" not in sys.argv:
    need(within(120, lambda: not takes(1000, 10_000) and not takes(3000, 50)), "there is room")
    # Another program takes a little too, so that no room comes and goes.
    (disk / "other").write_bytes(bytes(1 << 20))
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=61000)
client = spawn("apply", *pool.at, "--timeout=120s", **pipes)
send({"ops": [{"op": "put", "key": "k", "value": "v"}]})
need("seq" in next_line(client), "nothing is saved")
time.sleep(2)
nodes = [1, 2, 3, 4]
for n in nodes:
    pool.children[n].send_signal(signal.SIGSTOP)
for n in nodes:
    shutil.copytree(pool.dirs[n], pool.dirs[n].with_suffix(".old"))
for n in nodes:
    pool.children[n].send_signal(signal.SIGCONT)

system("nft", "add rule ip cuts drops ct mark 1 ct direction reply drop")
letter = {"group": receiver, "ops": [{"op": "delete", "lane": "", "key": "status"}]}
send({"ops": [{"op": "put", "key": "sent", "value": "v"}], "send": [letter]})
need(within(20, lambda: read(receiver, "status") == [None]), "the letter did not come")
pool.kill(*nodes)
system("mount", "-o", "remount,size=400m", disk)
put = "put", *pool.at, "--group", receiver, "status", "new"
need(within(30, lambda: not call(*put).returncode), "there is no room")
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
accept_old_disks(pool.addrs[1], 1)
need(within(60, lambda: read(sender, "k") and read(receiver, "status")), "the pool is not back")
within(5, lambda: read(receiver, "status") == [None], 0.2)
found = read(receiver, "status")
verdict(found == ["new"], f"the key that was saved again has {found}; the retry heard {heard}")
