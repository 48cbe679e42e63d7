"""An interrupted `retention set --groups` must not land behind a later command for that rule (cli.md).

The operator mistypes an age as 1s, a proxy holds that call, and the command is killed. The operator sets
the rule's old age again, which exits with 0. Only then does the proxy deliver. With `control` the later
command gives another age, so it changes the rule.
"""

import sys
import threading

from rig import TMP, free_addrs, kill, need, run, spawn, verdict, within

from harness.launch import topology
from harness.proxy import Proxy, tell_nobody

KEYS = "0123456789/"
holds, delivers, calls = threading.Event(), threading.Event(), []


def carry(_link, chunks):
    for data in chunks:
        if KEYS.encode() in data and calls and calls.pop():
            holds.set()
            delivers.wait()
        yield data


node, *catalogue = free_addrs(4)
addr = Proxy(node, carry, ending=tell_nobody).addr
spawn("serve", "--cluster", "c", "--dir", TMP / "node", "--listen", node, "--advertise", addr)
for it in catalogue:
    spawn("serve", "--cluster", "c", "--dir", TMP / it, "--listen", it, "--memory", "32MiB")
settings = dict(cluster="c", replicas=1, shards=32, catalogue=catalogue)
(TMP / "topology.toml").write_text(topology({"z": [addr]}, **settings))
run("cluster", "init", TMP / "topology.toml", "--groups")
pool, group = ("--addr", addr, "--groups"), ("--addr", addr, "--group", "acme")
run("retention", "set", *pool, "--keys", KEYS, "--after", "30d")

calls += True, False  # A command's first call only learns the rules' edition.
first = spawn("retention", "set", *pool, "--keys", KEYS, "--after", "1s")
need(holds.wait(20), "the call was not held")
kill(first)
run("retention", "set", *pool, "--keys", KEYS, "--after", "31d" if "control" in sys.argv else "30d")
before = run("retention", "list", *pool)
run("put", *group, f"{KEYS}message", "keep me")
delivers.set()
is_lost = within(15, lambda: run("get", *group, f"{KEYS}message")[0]["value"] is None, 0.5)
after = run("retention", "list", *pool)
verdict(after == before and not is_lost, f"rules {before} became {after}; key deleted: {is_lost}")
