"""gateway.md: "A restore takes a key back together with its commit, also that of one group".

A group under a legal hold is restored as restore.md says for that case: with no `erase`, and then
deleting the keys that only the later dump has. A service then replays a commit that was taken back. If it
is told 200, the message must be there. With `control` there is no hold, and the whole recipe runs.
"""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request

from pools import Pool

from rig import TMP, call, lines, need, next_line, run, spawn, verdict, within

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
is_held = "control" not in sys.argv
if is_held:
    run("legal-hold", "set", *group, "--name", "case")
moment = mark()
post("second", "k2")
covered(moment)
steps = pool.recipe_for_one_group(backups, moment).splitlines()
said = follow("\n".join(it for it in steps if not (is_held and " erase " in it)))
if is_held:
    old, later = (
        {
            (it["lane"], it["key"])
            for it in map(json.loads, path.read_text().splitlines())
            if "key" in it
        }
        for path in (TMP / "acme.jsonl", next(TMP.glob("acme-before-*")))
    )
    run(
        "apply",
        *group,
        stdin=lines([{"ops": [{"op": "delete", "lane": a, "key": b} for a, b in later - old]}]),
    )
need(texts() == ["first"], f"the restore left {texts()}")
try:
    answer = post("second", "k2")
except urllib.error.HTTPError as error:
    verdict(True, f"the replay is not called saved: {error.read()!r}")
verdict(
    texts() == ["first", "second"],
    f"the replay got 200 and {answer['appended']}; the chat has {texts()}; a warning about keys: {'idempotency' in said}",
)
