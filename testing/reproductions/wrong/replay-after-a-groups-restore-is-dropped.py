"""By gateway.md, "a restore takes a key back together with its commit".

A service posts a message under an `Idempotency-Key`. The operator restores the group, by the manual's
recipe, to before that. The service then replays its queue. If it is told 200, the message must be
there. With `control` the replay has a new key.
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
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"


def post(text: str, key: str) -> dict:
    ops = [{"op": "append", "lane": "c/9", "prefix": "m/", "value": text}]
    body = json.dumps({"group": "acme", "ops": ops}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    return json.load(urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60))


def texts() -> list[str]:
    page = run("scan", *pool.at, "--group", "acme", "--lane", "c/9")[0]
    return [it["value"] for it in page["entries"]]


post("first", "k1")
time.sleep(3)
moment = time.strftime("%F %T", time.gmtime())
time.sleep(2)
post("second", "k2")
dump = "dump", "--from", backups, "--group", "acme", "--at", moment
need(within(30, lambda: call(*dump).returncode == 0, 1), "no backup covers the moment")
recipe = pool.recipe_for_one_group(backups, moment)
done = subprocess.run(["bash", "-c", recipe], cwd=TMP, capture_output=True, text=True, timeout=100)
need(done.returncode == 0 and texts() == ["first"], f"the recipe failed: {done.stderr[-200:]}")

try:
    answer = post("second", "k3" if "control" in sys.argv else "k2")
except urllib.error.HTTPError as error:
    verdict(True, f"the replay is not called saved: {error.read()!r}")
verdict(
    texts() == ["first", "second"],
    f"the replay got 200 and {answer['appended']}; the chat has {texts()}",
)
