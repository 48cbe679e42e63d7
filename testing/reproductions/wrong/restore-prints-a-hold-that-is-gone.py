"""A held group moves, and its hold is then removed. Only the target's backups know of both. The holds
that `cluster restore` prints should be those that the pool has. With `control` the source's know too.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, need, parse, run, stop, verdict, within

(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form(linger="1h")
group = pool.group_in(0)
hold = (*pool.at, "--group", group, "--name", "case-114")


def await_backup(partition: int) -> None:
    seq = run("status", *pool.at, "--partition", partition)[0]["seq"]
    listing = ("backup", "list", "--from", backups / f"partition-{partition}")

    def has_it():
        return any(it.get("seq", 0) >= seq for it in parse(call(*listing).stdout))

    need(within(60, has_it, 0.3), "no backup was made")


run("put", *pool.at, "--group", group, "k", "v")
run("legal-hold", "set", *hold)
if "control" not in sys.argv:
    # Its next backup is a whole period away, as by default.
    stop(pool.children[0])
    pool.flags = ("--backup-to", backups, "--backup-every", "15m")
    need(not pool.start_lone(0), "the node takes its disk for an old one")
pool.move(group, 1)
run("legal-hold", "remove", *hold)
for partition in (0, 1) if "control" in sys.argv else (1,):
    await_backup(partition)
pool.kill()
for place in pool.dirs:
    shutil.rmtree(place)
pool.start(*range(len(pool.addrs)))
printed = [
    it["name"] for it in run("cluster", "restore", "--from", backups, "--take-over") if "name" in it
]
held = [it["name"] for it in run("legal-hold", "list", *pool.at)]
verdict(printed == held, f"the restore prints the holds {printed}, and the pool has {held}")
