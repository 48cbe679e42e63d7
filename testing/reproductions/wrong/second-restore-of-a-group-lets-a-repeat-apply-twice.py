"""gateway.md: "A repeat within ten minutes applies nothing", and a restore takes a key back "together with its commit".

An operator restores a group to too early a moment, sees that, and runs the recipe again with a later one,
which has the commit. The service then replays its queue. With `control` the first moment is the right one.
"""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request

from pools import Pool

from rig import TMP, call, need, next_line, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()
group = *pool.at, "--group", "acme"
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"


def post(text: str, key: str) -> dict:
    ops = [{"op": "append", "lane": "c/9", "prefix": "m/", "value": text}]
    body = json.dumps({"group": "acme", "ops": ops}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    return json.load(urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60))


def texts() -> list[str]:
    return [it["value"] for it in run("scan", *group, "--lane", "c/9")[0]["entries"]]


def follow(recipe: str) -> str:
    done = subprocess.run(
        ["bash", "-c", recipe], cwd=TMP, capture_output=True, text=True, timeout=100
    )
    need(done.returncode == 0, f"the recipe failed: {done.stderr[-200:]}")
    return done.stderr


def covered(moment: str) -> None:
    dump = "dump", "--from", backups, "--group", "acme", "--at", moment
    need(within(30, lambda: call(*dump).returncode == 0, 1), "no backup covers the moment")


def mark() -> str:
    time.sleep(3)
    moment = time.strftime("%F %T", time.gmtime())
    time.sleep(2)
    return moment


post("first", "k1")
early = mark()
saved = post("second", "k2")
right = mark()
post("third", "k3")
covered(right)
follow(pool.recipe_for_one_group(backups, right if "control" in sys.argv else early))
follow(pool.recipe_for_one_group(backups, right))
need(texts() == ["first", "second"], f"the restore left {texts()}")
again = post("second", "k2")
post("third", "k3")
verdict(
    texts() == ["first", "second", "third"],
    f"k2 gave seq {saved['seq']} and then {again['seq']}; the chat has {texts()}",
)
