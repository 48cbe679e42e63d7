"""restore.md: the recipe "ends the idempotency keys of the commits that are taken back, so a service can replay those".

A keyed commit of ann unsends a message: its letter deletes bob's copy. Both groups are restored to before it.
A plain `load` of bob's whole later dump succeeds, and deletes nothing. The service then replays its commit,
which is saved anew, so bob's copy must go. With `control` that load is left out.

With `old` the letter adds a message, and the later dump is of another lane, and made by release 0.6.0.
"""

import json
import subprocess
import sys
import urllib.request

from pools import Pool

import rig
from rig import call, need, next_line, run, spawn, verdict, within
from shardroot import Client, Commit, Scan

pool = Pool(partitions=1).form()
bob = Client(pool.at[1]).group("bob")
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{(next_line(gateway) or {})['addr']}/v1/apply"


def post(key: str, kind: str = "put") -> int:
    op = {"op": kind, "lane": "c", "key": f"m/{key}"} | ({"value": key} if kind == "put" else {})
    body = {"group": "ann", "ops": [op], "send": [{"group": "bob", "ops": [op]}]}
    headers = {"Content-Type": "application/json", "Idempotency-Key": f"{kind}-{key}"}
    asked = urllib.request.Request(url, json.dumps(body).encode(), headers)
    return int(json.load(urllib.request.urlopen(asked, timeout=60))["seq"])


def inbox() -> list[str]:
    return [it.value.decode() for it in bob.entries(Scan.prefix("c", "m/"))]


def dump(group: str, *flags: str) -> str:
    done = call("dump", *pool.at, "--group", group, "--without-letters", *flags)
    need(done.returncode == 0, f"dump failed: {done.stderr}")
    return done.stdout


is_old = "old" in sys.argv
second, wanted = (("b", "put"), ["a", "b"]) if is_old else (("a", "delete"), [])
bob.commit(Commit().put("profile", "name", "Bob"))
post("a")
need(within(30, inbox), "no letter comes")
early = {group: dump(group) for group in ("ann", "bob")}
saved = post(*second)
need(within(30, lambda: inbox() == wanted), "no letter comes")
if is_old:
    new = rig.use_previous_release()
    later, rig.BIN = dump("bob", "--lane", "profile"), new
else:
    later = dump("bob")
for group, text in early.items():
    run("erase", *pool.at, "--group", group)
    run("load", *pool.at, "--group", group, "--overwrite", stdin=text)
if "control" not in sys.argv:
    run("load", *pool.at, "--group", "bob", stdin=later)
need(post(*second) > saved, "the replay did not apply")
post("z")  # Letters keep their order.
need(within(30, lambda: "z" in inbox()), "no letter comes")
verdict(
    inbox() == [*wanted, "z"], f"ann's replay of {second} was saved anew, and bob has {inbox()}"
)
