"""A dump that exits with 0 is complete (P31), and each letter applies once (P109).

A saved commit's letter waits, since its receiver is down. Both groups are dumped from the pool's
backups, and loaded into another pool. The letter must arrive there, or a dump or a load must fail.
With `dir` the dumps read the directories, and with `addr` the running nodes. With `control` the
letter arrives before the dumps.
"""

import sys

from pools import Pool

from rig import TMP, call, lines, need, parse, run, stop, verdict, within

(place := TMP / "backups").mkdir()
old = Pool("--backup-to", place, "--backup-every", "1s", name="old").form()
new = Pool(name="new", partitions=1).form()
groups = sender, receiver = old.group_in(0), old.group_in(1)


def add(group, by, **more):
    ops = [{"op": "add", "lane": "l", "key": "coins", "by": by}]
    return {"group": group, "ops": ops, **more}


def save(partition, commit):
    seq = run("apply", *old.at, stdin=lines([commit]))[0]["seq"]

    def is_backed_up():
        listed = parse(call("backup", "list", "--from", place / f"partition-{partition}").stdout)
        return any(it.get("seq", 0) >= seq for it in listed)

    need(within(30, is_backed_up, 0.3), "there was no backup")


def coins(pool, group):
    return int(run("get", *pool.at, "--group", group, "--lane", "l", "coins")[0]["value"])


def dump(partition):
    source = ("--dir", old.dirs[partition]) if "dir" in sys.argv else ("--from", place)
    return call("dump", *(old.at if "addr" in sys.argv else source), "--group", groups[partition])


save(0, add(sender, 100))
save(1, add(receiver, 100))
transfer = add(sender, -30, send=[add(receiver, 30)])
if "control" in sys.argv:
    save(0, transfer)
    need(within(30, lambda: coins(old, receiver) == 130), "the letter did not arrive")
    for partition, by in (0, 1), (0, -1), (1, 1), (1, -1):
        save(partition, add(groups[partition], by))
    dumps = [dump(0), dump(1)]
else:
    receivers = dump(1)  # It never changes again.
    stop(old.children[1])
    save(0, transfer)
    dumps = [dump(0), receivers]
for group, done in zip(groups, dumps, strict=False):
    if not done.returncode:
        done = call("load", *new.at, "--group", group, stdin=done.stdout)
    if done.returncode:
        need("letter" in done.stderr, f"it failed for another reason: {done.stderr}")
        verdict("control" not in sys.argv, f"it is refused: {done.stderr}")
need(coins(new, sender) == 70, "the sender's dump lacks the commit")
verdict(
    within(10, lambda: coins(new, receiver) == 130, 0.3),
    f"every dump and load exits 0; of 200 coins the groups hold {70 + coins(new, receiver)}; "
    f"the sender's dump warned: {'letter' in dumps[0].stderr}",
)
