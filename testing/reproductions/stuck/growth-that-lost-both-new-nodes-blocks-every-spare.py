"""A missing node is replaced by a spare of its zone (P148), also beside a growth that lost nodes.

Partition 0 grows under a few commits a second, and both new nodes die. Later partition 1 loses one
of its three. Each has a spare. With `control` no commits come meanwhile.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from pools import Caller, Pool

from rig import TMP, await_listening, call, free_addrs, kill, need, run, spawn, system, verdict


def blanks(zones, *flags):
    nodes = dict(zip(zones, free_addrs(len(zones)), strict=True))
    for addr in nodes.values():
        where = "--cluster", pool.name, "--dir", TMP / addr[-5:], "--listen", addr
        children[addr] = spawn("serve", *where, "--memory", "32MiB", *flags)
    await_listening(*nodes.values())
    return nodes


def zoned(nodes):
    return map("=".join, nodes.items())


def put(key, value):
    return {"group": "acme", "ops": [{"op": "put", "key": key, "value": value}]}


def wait(seconds):
    until = time.time() + seconds
    while time.time() < until and (left := run("cluster", "spare", "list", *pool.at)):
        need("control" in sys.argv or "seq" in caller.ask(put("k", "v")), "a put failed")
        time.sleep(0.3)
    return left


system("ip", "link", "set", "lo", "up")
pool, children = Pool(partitions=1).form(), {}
# With the wrong --shards they cannot join, so the growth is sure to be under way when they die.
other, new = blanks("xyz"), blanks("xy", "--shards", 3)
run("cluster", "add-partition", "--plain", *pool.at, *zoned(other))
begun = call("cluster", "add-replicas", *pool.at, *zoned(new), "--timeout", "3s")
need("the growth goes on" in begun.stderr, f"no growth is under way: {begun.stderr}")
run("cluster", "spare", "add", *pool.at, *zoned(blanks("xyz")))
run("cluster", "auto", *pool.at, "--replace-after", "5s")
caller = Caller(*pool.at)
for addr in new.values():
    kill(children[addr])
wait(15)
kill(children[other["z"]])
left = {it["zone"]: it["state"] for it in wait(60)}
status = run("cluster", "status", *pool.at)[0]["problems"]
problems = [it["message"][10:38] for it in status if "slow disk" not in it["message"]]
verdict(not left, f"60 s after partition 1 lost a node, the spares are {left}: {problems}")
