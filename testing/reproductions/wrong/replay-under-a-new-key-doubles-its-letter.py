"""restore.md: for a held group, "replay it under a new key", and "A replay sends its letters again, and each
applies only if its receiver has lost it".

Ann, who is under a legal hold, pays bob by a keyed commit with a letter. She alone is restored, as the manual says
for a held group. The repeat is unknown, so the service replays it under a new key. Bob must be paid once.
With `control` she has no hold, so the recipe erases her, and the replay keeps its key.
"""

import json
import subprocess
import sys
import urllib.error
import urllib.request

from pools import Pool

from rig import call, need, next_line, run, spawn, verdict, within

pool = Pool(partitions=1).form()
ann, bob = ((*pool.at, "--group", it) for it in ("ann", "bob"))
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{(next_line(gateway) or {})['addr']}/v1/apply"


def pay(key: str, account: str = "money") -> str:
    letter = {"group": "bob", "ops": [{"op": "add", "key": account, "by": 5}]}
    body = {"group": "ann", "ops": [{"op": "add", "key": account, "by": -5}], "send": [letter]}
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    try:
        urllib.request.urlopen(
            urllib.request.Request(url, json.dumps(body).encode(), headers), timeout=60
        )
    except urllib.error.HTTPError as error:
        return json.load(error)["error"]
    return "saved"


def has(group: tuple[str, ...], key: str = "money") -> str | None:
    return run("get", *group, key)[0]["value"]


run("put", *ann, "money", "100")
if "control" not in sys.argv:
    run("legal-hold", "set", *ann, "--name", "case-1")
early = call("dump", *ann, "--without-letters").stdout
need(pay("k1") == "saved" and within(30, lambda: has(bob) == "5"), "no letter comes")
if "control" in sys.argv:
    run("erase", *ann)
run("load", *ann, "--overwrite", stdin=early)
need(has(ann) == "100", "the restore did not take the payment back")
answers = [pay("k1")]
if answers == ["unknown"]:
    answers.append(pay("k1-again"))
need(answers[-1] == "saved", f"the replay got {answers}")
pay("z", "last")  # Letters keep their order.
need(within(30, lambda: has(bob, "last")), "no letter comes")
verdict(has(bob) == "5", f"the replay got {answers}; ann has {has(ann)} of 100, and bob {has(bob)}")
