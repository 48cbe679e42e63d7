"""Q65: each letter applies once. A key may be used again after eleven minutes, and that commit is a new one.

Ann pays bob under a key. She is restored, the payment is replayed, and the restore is undone with her `acme-before`
dump. Eleven minutes later she pays again under that key. What she loses, bob must get. With `control` there is no
replay between the two restores. It takes eleven minutes.
"""

import json
import subprocess
import sys
import time
import urllib.request

from pools import Pool

from rig import call, need, next_line, run, spawn, verdict, within

pool = Pool(partitions=1).form()
ann, bob = ((*pool.at, "--group", it) for it in ("ann", "bob"))
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{(next_line(gateway) or {})['addr']}/v1/apply"


def has(group: tuple[str, ...], key: str = "money") -> str | None:
    return run("get", *group, key)[0]["value"]


def pay() -> None:
    letter = {"group": "bob", "ops": [{"op": "add", "key": "money", "by": 5}]}
    body = {"group": "ann", "ops": [{"op": "add", "key": "money", "by": -5}], "send": [letter]}
    headers = {"Content-Type": "application/json", "Idempotency-Key": "rent"}
    urllib.request.urlopen(
        urllib.request.Request(url, json.dumps(body).encode(), headers), timeout=60
    )
    need(within(30, lambda: not call("dump", *ann).returncode), "a letter waits")


def restore(dump: str) -> None:
    run("erase", *ann)
    run("load", *ann, "--overwrite", stdin=dump)


run("put", *ann, "money", "100")
early = call("dump", *ann).stdout
pay()
before = call("dump", *ann).stdout
restore(early)
if "control" not in sys.argv:
    pay()
restore(before)
need((has(ann), has(bob)) == ("95", "5"), "the first payment is not there once")
time.sleep(665)
pay()
need(has(ann) == "90", "the key was still in use")
aside = run("scan", *bob, "--prefix", "undelivered/")[0]["entries"]
verdict(
    has(bob) == "10" or aside,
    f"ann has {has(ann)} of 100, bob {has(bob)}, and {len(aside)} letters are set aside",
)
