"""gateway.md: after a restore, "also that of one group", "a repeat then applies again, but not those of its
letters that had arrived. For that, each letter leaves 40 bytes at its receiver for a week".

A keyed commit debits `acme`, and credits `zeta` by letter. Ten minutes later `acme` is restored to before
it, by the manual's recipe, and a minute after that the service replays. It takes 11.5 minutes. With `control`
it does not wait.
"""

import json
import subprocess
import sys
import time
import urllib.request

from pools import Pool

from rig import TMP, call, need, next_line, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"


def pay() -> None:
    letter = {"group": "zeta", "ops": [{"op": "add", "key": "n", "by": 1}]}
    body = json.dumps({"group": "acme", "ops": letter["ops"], "send": [letter]}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": "k"}
    urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60)


def count(group: str) -> str | None:
    return run("get", *pool.at, "--group", group, "n")[0]["value"]


def wait_until(seconds: float) -> None:
    time.sleep(0 if "control" in sys.argv else max(0, paid + seconds - time.monotonic()))


for name in "acme", "zeta":
    run("put", *pool.at, "--group", name, "n", "0")
time.sleep(3)
moment = time.strftime("%F %T", time.gmtime())
time.sleep(2)
pay()
paid = time.monotonic()
need(within(20, lambda: count("zeta") == "1"), "the letter did not come")
dump = "dump", "--from", backups, "--group", "acme", "--at", moment, "--without-letters"
need(within(30, lambda: call(*dump).returncode == 0, 1), "no backup covers the moment")
wait_until(590)
done = subprocess.run(
    ["bash", "-c", pool.recipe_for_one_group(backups, moment)],
    cwd=TMP,
    capture_output=True,
    text=True,
)
need(done.returncode == 0 and count("acme") == "0", f"the recipe failed: {done.stderr[-200:]}")
wait_until(672)
pay()
time.sleep(4)
verdict(
    count("acme") == count("zeta"), f"the debit is {count('acme')}, and the credit {count('zeta')}"
)
