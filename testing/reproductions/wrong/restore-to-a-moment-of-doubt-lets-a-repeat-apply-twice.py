"""gateway.md: "A repeat within ten minutes applies nothing", and a restore takes a key back "together with its commit".

An operator loads an old dump over a group, which leaves a later message in place and puts its key in doubt.
He then runs the whole recipe with that dump, and undoes this with its `acme-before` file, which has the
message. The service replays its queue. With `control` the first load is left out. With `plain` it is too,
and the undoing is a `load` with no `erase` and no `--overwrite`.
"""

import json
import subprocess
import sys
import urllib.error
import urllib.request

from pools import Pool

from rig import call, need, next_line, run, spawn, verdict

pool = Pool(partitions=1).form()
group = *pool.at, "--group", "acme"
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"


def post(text: str) -> dict:
    ops = [{"op": "append", "lane": "c/9", "prefix": "m/", "value": text}]
    body = json.dumps({"group": "acme", "ops": ops}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": text}
    try:
        return json.load(
            urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60)
        )
    except urllib.error.HTTPError as error:
        return json.load(error)


def texts() -> list[str]:
    return [it["value"] for it in run("scan", *group, "--lane", "c/9")[0]["entries"]]


def dump() -> str:
    return call("dump", *group, "--without-letters").stdout


def restore(text: str) -> None:
    run("erase", *group)
    run("load", *group, "--overwrite", stdin=text)


post("first")
early = dump()
post("second")
if len(sys.argv) == 1:
    run("load", *group, "--overwrite", stdin=early)
before = dump()
restore(early)
run("load", *group, stdin=before) if "plain" in sys.argv else restore(before)
need(texts() == ["first", "second"], f"the undoing left {texts()}")
again = post("second")
verdict(
    texts() == ["first", "second"],
    f"the repeat gave {again.get('error', 'a receipt')}, and the chat has {texts()}",
)
