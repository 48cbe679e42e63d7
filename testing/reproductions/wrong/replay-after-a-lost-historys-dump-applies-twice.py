"""restore.md: the repeat of "any commit that a load may have brought back" is unknown or gets its receipt, and a
replayed letter "applies only if its receiver has lost it".

A cluster is restored to a moment before two keyed commits: one of bob, and one of ann with a letter to bob. Bob had
no part in the damage, so the recipe for one group brings him forward again, out of the same backups. The service then
replays both commits, and bob must have each once. With `control` the recipe takes both groups back, in place of the
cluster's restore.
"""

import datetime
import json
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request

from pools import Pool

from rig import TMP, await_listening, call, need, next_line, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()


def gateway() -> str:
    child = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
    return f"http://{(next_line(child) or {})['addr']}/v1/apply"


def post(group: str, text: str) -> int:
    op = {"op": "append", "prefix": "m/", "value": text}
    body = {"group": group, "ops": [op], "send": [{"group": "bob", "ops": [op]}] * (group == "ann")}
    headers = {"Content-Type": "application/json", "Idempotency-Key": text}
    try:
        return urllib.request.urlopen(
            urllib.request.Request(url, json.dumps(body).encode(), headers), timeout=60
        ).status
    except urllib.error.HTTPError as error:
        return error.code


def inbox() -> list[str]:
    return [
        it["value"]
        for it in run("scan", *pool.at, "--group", "bob", "--prefix", "m/")[0]["entries"]
    ]


def moment() -> str:
    time.sleep(2.5)
    now = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(2.5)
    return now


def recipe(group: str, at: str) -> None:
    dump = "dump", "--from", backups, "--group", group, "--at", at, "--without-letters"
    need(within(30, lambda: not call(*dump).returncode, 0.5), call(*dump).stderr)
    text = call(*dump).stdout
    run("erase", *pool.at, "--group", group)
    loaded = call("load", *pool.at, "--group", group, "--overwrite", stdin=text)
    need(not loaded.returncode, loaded.stderr)
    print(loaded.stderr)


url = gateway()
post("ann", "first")
early = moment()
need((post("bob", "own"), post("ann", "letter")) == (200, 200), "a commit failed")
late = moment()
if "control" in sys.argv:
    recipe("ann", early)
    recipe("bob", early)
else:
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)
    await_listening(*pool.addrs)
    run("cluster", "restore", "--from", backups, pool.topology, "--take-over", "--at", early)
    url = gateway()
need(inbox() == ["first"], f"going back left {inbox()}")
recipe("bob", late)
need(inbox() == ["first", "own", "letter"], f"going forward left {inbox()}")
answers = post("bob", "own"), post("ann", "letter")
post("ann", "z")  # Letters keep their order.
need(within(30, lambda: "z" in inbox()), "no letter comes")
verdict(
    inbox() == ["first", "own", "letter", "z"], f"the replays got {answers}, and bob has {inbox()}"
)
