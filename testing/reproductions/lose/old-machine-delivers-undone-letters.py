"""Old nodes never join the new ones, and a saved commit stays. The cluster is turned off, and
restored to before a letter that deletes a key. Partition 0 keeps its address, and the rest get new
machines. Later the power fails, and partition 1's old machines boot just before 0's. A key that was
saved after the restore must stay. With `control` the old machines stay off.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, lines, run, verdict, within


def value() -> str | None:
    return run("get", "--addr", old.addrs[0], "--group", receiver, "k")[0].get("value")


(backups := TMP / "backups").mkdir()
flags = ("--backup-to", backups, "--backup-every", "1s")
old = Pool(*flags, replicas=3).form()
sender, receiver = old.group_in(1, "s"), old.group_in(0, "r")
run("put", *old.at, "--group", receiver, "k", "first")
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(2)
letter = {"group": receiver, "ops": [{"op": "delete", "lane": "", "key": "k"}]}
run("apply", *old.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))
time.sleep(3)
old.kill()

new = Pool(*flags, replicas=3)
for n in old.nodes(0):
    new.kill(n)
    new.topology.write_text(new.topology.read_text().replace(new.addrs[n], old.addrs[n]))
    shutil.rmtree(old.dirs[n])
    old.start(n)
run("cluster", "restore", "--from", backups, new.topology, "--take-over", "--at", moment)
run("put", "--addr", old.addrs[0], "--group", receiver, "k", "saved")

old.kill(*old.nodes(0))
if "control" not in sys.argv:
    old.start(*old.nodes(1))
time.sleep(2)
old.start(*old.nodes(0))
verdict(not within(15, lambda: value() != "saved", 0.5), f"the key is {value()!r}")
