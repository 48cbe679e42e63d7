"""CHANGELOG.md: "A delete ends its key's timer ... This holds from the end of the upgrade". Also through a dump.

A pool of SHARDROOT_PREVIOUS has many timers, and a status with one. Once its level has risen, the status is deleted,
and a lasting one is saved. Its old deadline passes, and it stays. The group is then restored, by the manual's recipe,
to a moment just after that put. With `control` the put and the moment come once the leader has adopted the old timers.
"""

import subprocess
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, lines, need, run, stop, verdict, within

new = rig.use_previous_release()
(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "2s", partitions=1, shards=2).form()
group = *pool.at, "--group", "acme"
spans = {}
for name in (f"g{n}" for n in range(200)):
    spans[run("locate", *pool.at, "--group", name)[0]["position"]] = name
busy = spans[min(spans)]
need(min(spans) < run("locate", *group)[0]["position"], "the busy group comes later")


def put(n):
    return {"op": "put", "key": f"m/{n}", "value": "", "expire_after": "30d"}


run(
    "apply",
    *pool.at,
    "--group",
    busy,
    stdin=lines({"ops": [put(n + i) for i in range(500)]} for n in range(0, 400_000, 500)),
)
run("put", *group, "name", "Acme")
run("put", *group, "status", "back soon", "--expire-after=45s")
deadline, rig.BIN = time.monotonic() + 45, new
for n in reversed(range(4)):
    stop(pool.children[n])
    pool.start(n)
    need(
        within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode), "unwell"
    )


def node():
    return run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"][0]


need(within(60, lambda: node()["level"] == 6), "the level does not rise")
if "control" in sys.argv:
    seqs = [None]
    within(35, lambda: seqs.append(node()["seq"]) or seqs[-1] == seqs[-2], 2)
run("delete", *group, "status")
run("put", *group, "status", "for good")
need(time.monotonic() < deadline, "the upgrade took too long")
time.sleep(2.5)
moment = time.strftime("%F %T", time.gmtime())
time.sleep(max(2, deadline + 3 - time.monotonic()))
need(
    run("get", *group, "status")[0]["value"] == "for good",
    "the lasting status is gone before the restore",
)
run("put", *group, "name", "a mistake")
need(
    within(60, lambda: "a mistake" in call("dump", "--from", backups, "--group", "acme").stdout, 1),
    "no backup",
)
recipe = subprocess.run(
    ["bash", "-c", pool.recipe_for_one_group(backups, moment)],
    cwd=TMP,
    capture_output=True,
    text=True,
)
need(
    not recipe.returncode and run("get", *group, "name")[0]["value"] == "Acme",
    f"the recipe failed: {recipe.stderr[-200:]}",
)
dump = (TMP / "acme.jsonl").read_text().splitlines()[1:]
need(any("for good" in it for it in dump), "the moment is too early")
status = run("get", *group, "status")[0]["value"]
verdict(
    status == "for good",
    f"after the restore the lasting status reads {status}; the dump has {dump}",
)
