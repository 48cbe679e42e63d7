"""The recipe for one group must go through where `erase` does, also just after a letter.

Backups have their default period. With `control` the group has sent no letter.
"""

import sys
import time
from datetime import UTC, datetime

from pools import Pool

import rig
from rig import TMP, lines, run, stop, verdict

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s", partitions=1).form(linger="5m")
run("put", *pool.at, "--group", "acme", "k", "backed-up")
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
run("put", *pool.at, "--group", "acme", "k", "spoilt")
time.sleep(3)
stop(pool.children[0])
pool.flags = "--backup-to", backups
pool.start(0)
time.sleep(6)
if "control" not in sys.argv:
    letter = {"group": "zeta", "ops": [{"op": "add", "key": "n", "by": 1}]}
    run("apply", *pool.at, "--group", "acme", stdin=lines([{"ops": [], "send": [letter]}]))
time.sleep(1)
recipe = pool.recipe_for_one_group(backups, moment)
done = rig.launch.call(["timeout", "40", "sh", "-c", f"cd {TMP}\n{recipe}"], timeout=60)
value = run("get", *pool.at, "--group", "acme", "k")[0].get("value")
verdict(value == "backed-up", f"within 40 s the recipe gave {done.returncode}, and left {value}")
