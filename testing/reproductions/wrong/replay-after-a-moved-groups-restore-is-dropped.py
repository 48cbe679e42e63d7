"""restore.md: the load "ends the idempotency keys of the commits that are taken back, so a service can replay those".

A group moves off a busy partition, whose next backup comes before the target's. A keyed commit is saved at the
target. The group is then restored from the newest backups, which have it as it was when it moved, and the service
replays that commit. If it is told 200, the message must be there. With `control` the source is quiet after the move.
"""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request

from pools import Pool

from rig import TMP, call, lines, need, next_line, parse, run, spawn, stop, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form("5m")
group = *pool.at, "--group", "acme"
source = pool.locate("acme")
target, neighbour = 1 - source, pool.group_in(source)
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"


def post(text, key):
    ops = [{"op": "append", "lane": "c/9", "prefix": "m/", "value": text}]
    body = json.dumps({"group": "acme", "ops": ops}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    return json.load(urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60))


def texts():
    return [it["value"] for it in run("scan", *group, "--lane", "c/9")[0]["entries"]]


def newest():
    return call("dump", "--from", backups, "--group", "acme", "--without-letters")


post("first", "k1")
need(within(30, lambda: "first" in newest().stdout, 0.3), "no backup")
time.sleep(2)
# This only fixes the order of the two partitions' next backups, which come at different times in any pool.
stop(pool.children[target])
pool.flags = "--backup-to", backups, "--backup-every", "24h"
need(not pool.start_lone(target), "the target doubts its disk")
time.sleep(3)
pool.move("acme", target)
saved = post("second", "k2")
if "control" not in sys.argv:
    run(
        "apply",
        *pool.at,
        "--group",
        neighbour,
        stdin=lines([{"ops": [{"op": "add", "key": "n", "by": 1}]}] * 500),
    )
time.sleep(4)
dump = newest()
need(
    not dump.returncode and "second" not in dump.stdout,
    f"the dump is not the earlier one: {dump.stderr}",
)
erased = call("erase", *group, "--timeout", "5s")
need(not erased.returncode or "not yet gone from disk" in erased.stderr, erased.stderr)
loaded = call("load", *group, "--overwrite", stdin=dump.stdout)
need(not loaded.returncode and texts() == ["first"], f"the restore left {texts()}")
try:
    answer = post("second", "k2")
except urllib.error.HTTPError as error:
    verdict(True, f"the replay is not called saved: {error.read()!r}")
verdict(
    texts() == ["first", "second"],
    f"the replay got 200 and {answer['appended']}; the chat has {texts()}; the dump has seq {parse(dump.stdout)[0]['seq']}, "
    f"and the commit had {saved['seq']}; a warning about keys: {'idempotency' in loaded.stderr}",
)
