"""If a letter's receiver goes back to before it came, its sender delivers it again (restore.md). A
group sends a letter, and is moved. The cluster is lost when only the sender's old partition has
made a backup since, and is restored. The sender has its debit, so the credit must come. With
`control` the group is not moved. With `long` it waits for two of the searches that come every five
minutes.
"""

import sys
import time

from pools import Pool

from rig import TMP, lines, need, run, stop, verdict, within


def value(group: str, key: str) -> str | None:
    return run("get", *pool.at, "--group", group, key)[0].get("value")


def add(key: str) -> list[dict[str, object]]:
    return [{"op": "add", "lane": "", "key": key, "by": 1}]


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
time.sleep(3)
stop(pool.children[1])
pool.flags = ("--backup-to", backups)  # Its next backup is 15 minutes away.
pool.start(1)
time.sleep(4)
letter = {"group": receiver, "ops": add("credit")}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": add("debit"), "send": [letter]}]))
need(within(20, lambda: value(receiver, "credit")), "the letter did not come at first")
if "control" not in sys.argv:
    pool.move(sender, 1)
time.sleep(3)
pool.kill()

pool = Pool()
run("cluster", "restore", "--from", backups, pool.topology, "--take-over")
need(value(sender, "debit") == "1", "the restore lacks the debit")
patience = 620 if "long" in sys.argv else 20
has_come = within(patience, lambda: value(receiver, "credit"), 1)
verdict(has_come, f"the debit is there, and the credit is {value(receiver, 'credit')}")
