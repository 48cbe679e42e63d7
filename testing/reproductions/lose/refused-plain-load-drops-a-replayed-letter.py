"""restore.md: the recipe "ends the idempotency keys of the commits that are taken back, so a service can replay those".

A keyed commit of ann sends bob a letter. Both groups are restored to before it. The operator tries a plain
`load` of bob's `before` file, which is refused and puts no key. The service then replays its commit, which is
saved anew, so its letter must arrive. With `control` that load is left out.

With `succeeds` the load is not refused, and brings the letter back, so the replay must not deliver it again.
With `part` it is not refused either, but its dump is of another lane than the letter's. With `overwrite`
too, that load has `--overwrite`, which is bug 1956.
"""

import json
import subprocess
import sys
import urllib.request

from pools import Pool

from rig import call, need, next_line, run, spawn, verdict, within
from shardroot import Client, Commit, Scan

pool = Pool(partitions=1).form()
bob = Client(pool.at[1]).group("bob")
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"


def post(text: str) -> dict:
    message = {"op": "append", "lane": "c", "prefix": "m/", "value": text}
    unread = {"op": "add", "lane": "c", "key": "unread", "by": 1}
    ops = [message] if "succeeds" in sys.argv else [message, unread]
    body = {"group": "ann", "ops": [message], "send": [{"group": "bob", "ops": ops}]}
    headers = {"Content-Type": "application/json", "Idempotency-Key": text}
    asked = urllib.request.Request(url, json.dumps(body).encode(), headers)
    return json.load(urllib.request.urlopen(asked, timeout=60))


def inbox() -> list[str]:
    return [it.value.decode() for it in bob.entries(Scan.prefix("c", "m/"))]


def dump(group: str, *flags: str) -> str:
    return call("dump", *pool.at, "--group", group, "--without-letters", *flags).stdout


bob.commit(Commit().put("profile", "name", "Bob"))
post("first")
need(within(30, inbox), "no letter comes")
early = {group: dump(group) for group in ("ann", "bob")}
saved = post("second")
need(within(30, lambda: "second" in inbox()), "no letter comes")
before = dump("bob", "--lane", "profile") if "part" in sys.argv else dump("bob")
for group, text in early.items():
    run("erase", *pool.at, "--group", group)
    run("load", *pool.at, "--group", group, "--overwrite", stdin=text)
if {"succeeds", "part"} & {*sys.argv}:
    flags = ["--overwrite"] if "overwrite" in sys.argv else []
    run("load", *pool.at, "--group", "bob", *flags, stdin=before)
elif "control" not in sys.argv:
    done = call("load", *pool.at, "--group", "bob", stdin=before)
    need(
        "has another value" in done.stderr and inbox() == ["first"], f"the load said {done.stderr}"
    )
again = post("second")
need(again["seq"] > saved["seq"], "the replay did not apply")
post("third")  # Letters keep their order.
need(within(30, lambda: "third" in inbox()), "no letter comes")
verdict(
    inbox() == ["first", "second", "third"], f"ann's replay was saved anew, and bob has {inbox()}"
)
