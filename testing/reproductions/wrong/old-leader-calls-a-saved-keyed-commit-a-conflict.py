"""gateway.md: a repeat gives the same `seq`, and 409 says that nothing was applied. Also in mid-upgrade.

One node of three is upgraded, and leads. A keyed commit is saved. The operator loads an earlier dump over the
group with `--overwrite`, which leaves that message there. A node of SHARDROOT_PREVIOUS then leads, and the
caller repeats its commit. With `forward` the group is erased and gets the earlier dump, and then the later one,
which has the message. With `control` the upgraded node stays the leader.
"""

import json
import subprocess
import sys
import urllib.error
import urllib.request

from pools import Pool

import rig
from rig import call, need, next_line, parse, run, spawn, stop, verdict, within

new, old = rig.use_previous_release(), rig.BIN
pool = Pool(partitions=1, replicas=3).form()
group = *pool.at, "--group", "acme"
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/apply"
rig.BIN = new


def restart(node):
    stop(pool.children[node])
    rig.BIN = new if node == 2 else old
    pool.start(node)
    rig.BIN = new
    need(
        within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode), "unwell"
    )


def lead(wanted):
    def leads():
        nodes = (it for one in parse(call("status", *pool.at).stdout) for it in one["nodes"])
        now = next(
            (pool.addrs.index(it["addr"]) for it in nodes if it.get("role") == "leader"), None
        )
        if now is not None and now not in wanted:
            restart(now)
        return now in wanted

    need(within(120, leads, 0.3), "another node leads")


def post(text, key):
    ops = [{"op": "append", "lane": "c/9", "prefix": "m/", "value": text}]
    body = json.dumps({"group": "acme", "ops": ops}).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    try:
        return 200, json.load(
            urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60)
        )
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


restart(2)
lead({2})
post("first", "k1")
earlier = call("dump", *group).stdout
status, saved = post("second", "k2")
need(status == 200, "it was not saved")
if "forward" in sys.argv:
    for dump in earlier, call("dump", *group).stdout:
        run("erase", *group)
        run("load", *group, "--overwrite", stdin=dump)
else:
    run("load", *group, "--overwrite", stdin=earlier)
if "control" not in sys.argv:
    lead({0, 1})
status, answer = post("second", "k2")
texts = [it["value"] for it in run("scan", *group, "--lane", "c/9")[0]["entries"]]
need(texts == ["first", "second"], f"the chat has {texts}")
verdict(
    answer.get("seq") == saved["seq"] or answer.get("error") == "unknown",
    f"the chat has {texts}, and the repeat of the second got {status} {answer}",
)
