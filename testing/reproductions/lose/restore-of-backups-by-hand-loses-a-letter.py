"""A recreation loses no letter without `--accept-data-loss`.

The receiver's partition is backed up by hand. A letter arrives, its sender lets go of it, and the
receiver is recreated from that backup. `compact --group` stands in for a wait of 15 minutes.
With `control` the sender still has the letter.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
ops = [{"op": "put", "lane": "", "key": "letter", "value": "v"}]


def has_come():
    return any(it.get("key") == "letter" for it in run("dump", *pool.at, "--group", receiver))


run("put", *pool.at, "--group", receiver, "k", "v")
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
run(
    "apply",
    *pool.at,
    stdin=lines([{"group": sender, "ops": ops, "send": [{"group": receiver, "ops": ops}]}]),
)
need(within(20, has_come), "the letter did not come")
if "control" not in sys.argv:
    run("compact", *pool.at, "--group", sender)
pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
where = f"z={pool.addrs[1]}", "--addr", pool.addrs[0]
done = call("cluster", "add-partition", "--recreate", 1, *where)
if done.returncode and "no longer keeps the letters" in done.stderr:
    verdict("control" not in sys.argv, f"it is refused: {done.stderr}")
need(not done.returncode, done.stderr)
verdict(within(15, has_come, 0.5), f"the receiver has the letter: {has_come()}")
