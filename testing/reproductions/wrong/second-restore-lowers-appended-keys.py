"""After a second restore of a pool, appended keys go on above the lost ones (restore.md, failures.md).

A pool is restored `--at` a time, serves, and is backed up. Then it is restored again, from
the same destination, `--at` the same one. Its appends must sort after all that callers were given.
The leap is random, so it restores up to 8 times. With `control` it restores once.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, await_listening, call, lines, need, run, verdict, within

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s").form()
name = pool.group_in(0)
group, highest = (*pool.at, "--group", name), {}


def post(when: str) -> None:
    prefixes = ["plain/", "imported/"]
    commits = [{"ops": [{"op": "append", "prefix": it, "value": when}]} for it in prefixes]
    keys = [it["appended"][0] for it in run("apply", *group, stdin=lines(commits))]
    print(when, keys)
    given = dict(zip(prefixes, keys, strict=True))
    low = [f"{k} after {highest[p]}" for p, k in given.items() if k <= highest.get(p, "")]
    if low:
        verdict(False, f"{when}: {', '.join(low)}")
    highest.update(given)


def await_backup(mark: str) -> None:
    run("put", *group, "mark", mark)
    run("put", *pool.at, "--group", other, "mark", mark)
    for it in (name, other):
        dump = "dump", "--from", place, "--group", it
        need(within(60, lambda: mark in call(*dump).stdout, 0.3), "there is no backup")


other = pool.group_in(1)
run("put", *group, f"imported/{1_512_085_950_000_216:020}", "old")
await_backup("first")
time.sleep(2)
at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
time.sleep(2)
post("at first")
await_backup("second")
for n in range(1, 2 if "control" in sys.argv else 9):
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)
    await_listening(*pool.addrs)
    run("cluster", "restore", "--from", place, pool.topology, "--take-over", "--at", at)
    post(f"after restore {n}")
    await_backup(f"restored-{n}")
verdict(True, f"the last keys were {highest}")
