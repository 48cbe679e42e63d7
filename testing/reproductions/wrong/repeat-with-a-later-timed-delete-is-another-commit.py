"""gateway.md: a repeat "gives the same `seq`", and `invalid` means not applied. The rest of 1900.

A keyed commit with the timer of bug 1700 on its last put, and then a delete with `after`, is saved through a
gateway of 0.6.0 and repeated at an upgraded one. With `control` that delete comes before the put.
"""

import json
import subprocess
import sys
import urllib.error
import urllib.request

from pools import Pool

import rig
from rig import need, next_line, spawn, verdict

new = rig.use_previous_release()
pool = Pool(partitions=1).form()
copy = [{"text": "inbox/"}, {"number_of": 0}]
last = [
    {"op": "put", "key_parts": copy, "value": "copy", "expire_after": "1h"},
    {"op": "delete", "key": "typing", "after": "5s"},
]
ops = [
    {"op": "append", "prefix": "m/", "value": "secret"},
    {"op": "append", "prefix": "inbox/", "value": "notice"},
    *(reversed(last) if "control" in sys.argv else last),
]


def post() -> dict:
    gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
    url, body = f"http://{next_line(gateway)['addr']}/v1/apply", {"group": "acme", "ops": ops}
    headers = {"Content-Type": "application/json", "Idempotency-Key": "k1"}
    asked = urllib.request.Request(url, json.dumps(body).encode(), headers)
    try:
        return json.load(urllib.request.urlopen(asked, timeout=60))
    except urllib.error.HTTPError as error:
        return json.load(error)


saved = post()
need("seq" in saved, f"it was not saved: {saved}")
rig.BIN = new
again = post()
verdict(
    again.get("seq") == saved["seq"] or again.get("error") == "unknown",
    f"it is saved at {saved['seq']}, and its repeat got {again}",
)
