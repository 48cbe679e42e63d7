"""If the recipe for one group exits with 0, the group is as it was backed up (restore.md, 1251).

A harmful letter waits at a sender's node, which is down during the recipe. No caller is left. With
`control` that node is up again before the recipe.
"""

import re
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from pools import Pool

import rig
from rig import BIN, TMP, lines, need, run, verdict, within


def value():
    return run("get", *pool.at, "--group", group, "k")[0].get("value")


def follow_recipe():
    done = rig.launch.call(["sh", "-c", f"cd {TMP}\n{recipe}"], timeout=120)
    print(done.returncode, done.stdout, done.stderr)
    return done.returncode == 0


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form(linger="5m")
group, sender = pool.group_in(0), pool.group_in(1)
run("put", *pool.at, "--group", group, "k", "backed-up")
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
run("put", *pool.at, "--group", group, "k", "spoilt")
time.sleep(2)
pool.kill(0)
letter = {"group": group, "ops": [{"op": "put", "key": "k", "value": "spoilt again"}]}
run("apply", *pool.at, "--group", sender, stdin=lines([{"ops": [], "send": [letter]}]))
pool.kill(1)
pool.start(0)
if is_control := "control" in sys.argv:
    pool.start(1)
manual = (Path(rig.__file__).parents[2] / "docs/operating/restore.md").read_text()
recipe = re.search(r"## One group.*?```sh\n(.*?)```", manual, re.S)[1].replace("acme", group)
for old, new in ("shardroot", BIN), ("s3://backups/prod", backups), ("ANY", pool.at[1]):
    recipe = recipe.replace(old, str(new))
recipe = recipe.replace("2027-01-04 13:30", moment)
has_ended = follow_recipe()
if not is_control:
    pool.start(1)
need(has_ended or follow_recipe(), "the recipe fails with every node up")
within(10, lambda: value() != "backed-up", 0.3)
verdict(value() == "backed-up", f"the recipe exits with 0, and the key is then {value()!r}")
