"""`cluster restore` refuses a rerun with another `--at`, and never falls back to an older backup by
itself. A restore under another name, to an early time, is killed while the nodes read their
backups. It is run again with no `--at`. With `control` the first run is left out.
"""

import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, kill, need, run, spawn, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form()
group = pool.group_in(0)
for value in ("old", "new"):
    early = datetime.now(UTC).isoformat()
    time.sleep(2)
    run("put", *pool.at, "--group", group, "k", value)
    time.sleep(3)
pool.kill()

copy = Pool(name="copy")
restore = ("cluster", "restore", "--from", backups, copy.topology)
if "control" not in sys.argv:
    first = spawn(*restore, "--at", early)
    need(within(60, (copy.dirs[0] / "label").exists, 0.0002), "nothing was restored")
    kill(first)
    time.sleep(1)
    need(not (copy.dirs[0] / "member").exists(), "the interruption came too late")
if (done := call(*restore)).returncode:
    verdict("control" not in sys.argv, f"the restore is refused: {done.stderr[-200:]}")
value, warns = run("get", *copy.at, "--group", group, "k")[0]["value"], "keeps seq" in done.stderr
verdict(value == "new", f"the restore exits with 0 (a warning: {warns}), and the key is {value!r}")
