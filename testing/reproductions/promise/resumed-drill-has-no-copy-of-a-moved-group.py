"""A pool is restored under another name, beside the original. One node of the copy crashes when the
other has finished. A group then moves in the original, and the same command is run again. It "resumes"
(P254), and a restored pool serves every group (P253). So it must serve that group, or fail.
With `control` no group moves.
"""

import base64
import os
import sys
import time

from pools import Pool

from rig import TMP, call, kill, lines, need, parse, run, spawn, verdict, within

place = TMP / "backups"
place.mkdir()
live = Pool("--backup-to", place, "--backup-every", "1s").form()
group, large = live.group_in(0), live.group_in(0, "large")
run("put", *live.at, "--group", group, "k", "saved")
values = (base64.b64encode(os.urandom(750_000)).decode() for _ in range(40))
puts = (
    {"ops": [{"op": "put", "lane": "", "key": str(n), "value": it}]} for n, it in enumerate(values)
)
seq = run("apply", *live.at, "--group", large, stdin=lines(puts))[-1]["seq"]
listing = ("backup", "list", "--from", place / "partition-0")
need(
    within(60, lambda: any(it.get("seq", 0) >= seq for it in parse(call(*listing).stdout))),
    "no backup was made",
)

drill = Pool(name="drill")
restore = ("cluster", "restore", "--from", place, drill.topology)
first = spawn(*restore, "--rate", "1MiB")
small = ("dump", "--dir", drill.dirs[1], "--groups", "--sealed", "--allow-stale")
need(within(20, lambda: call(*small).returncode == 0), "the small partition was not restored")
need(first.poll() is None, "the first run has ended")
kill(first)
drill.kill(0)
drill.start(0)

if "control" not in sys.argv:
    live.move(group, 1)
    need(
        within(60, lambda: all(it["state"] == "owned" for it in run("ranges", *live.at)), 0.5),
        "the source keeps its copy",
    )
time.sleep(3)

again = call(*restore)
if again.returncode:
    verdict(True, f"the second run refuses: {again.stderr}")
get = ("get", *drill.at, "--timeout", "2s", "--group")
need(within(30, lambda: call(*get, large, "none").returncode == 0), "the copy serves nothing")
within(15, lambda: call(*get, group, "k").returncode == 0)
got = call(*get, group, "k")
is_back = got.returncode == 0 and parse(got.stdout)[0]["value"] == "saved"
rulings = "" if is_back else call("cluster", "reconcile", *drill.at).stdout
verdict(is_back, f"the restore exits 0, and the get {got.returncode} {rulings} {got.stderr}")
