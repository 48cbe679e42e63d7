"""restore.md: the letters that a plain load brings back "count as arrived only once it has ended".

Both groups are restored to before a keyed commit's letter. A plain `load` of bob's later dump of the letter's
lane succeeds, so the replay must not deliver it again. With `control` that dump is of the whole group.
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
    ops = [message]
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
before = dump("bob") if "control" in sys.argv else dump("bob", "--lane", "c")
for group, text in early.items():
    run("erase", *pool.at, "--group", group)
    run("load", *pool.at, "--group", group, "--overwrite", stdin=text)
run("load", *pool.at, "--group", "bob", stdin=before)
again = post("second")
need(again["seq"] > saved["seq"], "the replay did not apply")
post("third")  # Letters keep their order.
need(within(30, lambda: "third" in inbox()), "no letter comes")
verdict(
    inbox() == ["first", "second", "third"], f"ann's replay was saved anew, and bob has {inbox()}"
)
