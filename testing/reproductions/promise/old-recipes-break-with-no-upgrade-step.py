"""What follows the manual of 0.4.0 must go on working, unless the changelog gives a step.

Three of its restores are tried. One that fails is excused if the steps have the words given here,
but for the one that would leave a group empty.
With `control` each trigger is left out: no copy is down, no letter is sent, and the group has keys.
"""

import re
import sys
import time
from pathlib import Path

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

CONTROL = "control" in sys.argv


def has_key(name):
    return run("get", *pool.at, "--group", name, "--lane", "in", "k")[0]["value"] is not None


steps = Path("CHANGELOG.md").read_text().split("### To upgrade from 0.4.0")[-1].split("\n## ")[0]
(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", replicas=3).form()
name, receiver = pool.group_in(0), pool.group_in(1)
group = ("--group", name)
run("put", *pool.at, *group, "--lane", "in", "k", "v")
if not CONTROL:
    letter = {"group": receiver, "ops": [{"op": "put", "lane": "in", "key": "k", "value": "v"}]}
    run("apply", *pool.at, stdin=lines([{"group": name, "ops": [], "send": [letter]}]))
    need(within(20, lambda: has_key(receiver)), "the letter did not arrive")
time.sleep(10)

run("restore", "--from", backups / "partition-0", "--dir", TMP / "look")
sealed = call("dump", "--dir", TMP / "look", *group, "--sealed").returncode == 0
empty = call("dump", "--from", backups, "--group", name if CONTROL else "unused").returncode == 0

if not CONTROL:
    nodes = run("status", *pool.at, "--partition", 0)[0]["nodes"]
    pool.kill(pool.addrs.index(next(it["addr"] for it in nodes if it["role"] == "follower")))
dumped = call("dump", "--from", backups, *group)
need(dumped.returncode == 0, "the backup gave no dump")
if call("erase", *pool.at, *group).returncode == 0:
    run("load", *pool.at, *group, stdin=dumped.stdout)

cases = {
    "`dump && erase && load` leaves the group empty": has_key(name),
    "no step replaces that recipe": "restore.md#one-group" in steps,
    "a restored store refuses `dump --sealed`": sealed
    or re.search("restored store.*--without-letters", steps),
    "`dump --from` refuses a group with no keys": empty
    or re.search("`dump --from`.*no key", steps),
}
broken = [what for what, holds in cases.items() if not holds]
verdict(not broken, "; ".join(broken) or "each works, or has a step")
