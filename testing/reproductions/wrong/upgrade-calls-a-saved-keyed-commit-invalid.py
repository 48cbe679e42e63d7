"""gateway.md: "A repeat within ten minutes applies nothing, and gives the same `seq`", and `invalid` means not applied.

A commit with `skip_unchanged` and a key, which 0.6.0's manual allows, is saved by 0.6.0. The node is
upgraded, as the manual says before the clients, and the caller repeats it at the same gateway of 0.6.0. With
`gateway` the repeat goes to an upgraded gateway instead, and the node stays. With `timers` the commit
has the timer of bug 1700 instead. With `control` it has neither. With `back` the upgraded gateway comes first,
and with `id` the commit has an identity in place of a key. With `apply` too, its repeat goes through that command.
"""

import json
import subprocess
import sys
import urllib.error
import urllib.request

from pools import Pool

import rig
from rig import need, next_line, run, spawn, stop, verdict

new = rig.use_previous_release()
pool = Pool(partitions=1).form()


def gateway() -> str:
    return next_line(spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE))[
        "addr"
    ]


request = {"group": "acme", "ops": [{"op": "add", "key": "balance", "by": 5}]}
if "timers" in sys.argv:
    request["ops"] += [
        {"op": "append", "prefix": "m/", "value": "secret"},
        {
            "op": "put",
            "key_parts": [{"text": "inbox/"}, {"number_of": 1}],
            "value": "copy",
            "expire_after": "1h",
        },
        {"op": "append", "prefix": "inbox/", "value": "notice"},
        {"op": "put", "key": "last", "value": ""},
    ]
elif "control" not in sys.argv:
    request["skip_unchanged"] = True


def post(addr: str) -> tuple[int, dict]:
    headers = {"Content-Type": "application/json"}
    if "id" in sys.argv:
        request["id"] = {"client": "mine", "n": 1}
    else:
        headers["Idempotency-Key"] = "k1"
    asked = urllib.request.Request(f"http://{addr}/v1/apply", json.dumps(request).encode(), headers)
    try:
        return 200, json.load(urllib.request.urlopen(asked, timeout=60))
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


rig.BIN, then = (new, rig.BIN) if "back" in sys.argv else (rig.BIN, new)
addr = gateway()
status, saved = post(addr)
need(status == 200, f"it was not saved: {saved}")
rig.BIN = then
if "gateway" in sys.argv:
    addr = gateway()
else:
    for n in 1, 2, 3:
        stop(pool.children[n])
        pool.start(n)
        need(
            rig.within(
                60, lambda: rig.call("cluster", "status", *pool.at, "--check").returncode == 0, 0.3
            ),
            "unhealthy",
        )
    stop(pool.children[0])
    need(not pool.start_lone(0), "the node doubts its disk")
if "apply" in sys.argv:
    status, [again] = None, rig.parse(rig.call("apply", *pool.at, stdin=json.dumps(request)).stdout)
else:
    status, again = post(addr)
balance = run("get", *pool.at, "--group", "acme", "balance")[0]["value"]
need(balance == "5", f"the balance is {balance}")
verdict(
    again.get("seq") == saved["seq"] or again.get("error") == "unknown",
    f"it is saved at {saved['seq']}, and its repeat got {status} {again}",
)
