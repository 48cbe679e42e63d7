"""Known fault K44. After a restore, appended keys "go on above the lost ones" (recovery.md).

A pool is restored, serves, and is lost again before its first new backup. It is restored from the same
backups. Its appends must sort after all that callers were given. The leap is random, so it restores up to
8 times. With `control` each restored pool is backed up first.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, await_listening, call, lines, need, run, verdict, within

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=1).form()
group = *pool.at, "--group", "acme"


def post(text: str) -> str:
    op = {"op": "append", "prefix": "m/", "value": text}
    return run("apply", *group, stdin=lines([{"ops": [op]}]))[0]["appended"][0]


def await_backup(text: str) -> None:
    dump = "dump", "--from", place, "--group", "acme"
    need(within(60, lambda: text in call(*dump).stdout, 0.3), "there is no backup")


highest = post("first")
await_backup("first")
if "control" not in sys.argv:
    pool.flags = (
        "--backup-to",
        place,
        "--backup-every",
        "1h",
        "--backup-rate",
        "1KiB",
    )  # As of a large store.
for n in range(1, 9):
    pool.kill()
    for it in pool.dirs:
        shutil.rmtree(it)
    pool.start(*pool.children)
    await_listening(*pool.addrs)
    run("cluster", "restore", "--from", place, pool.topology, "--take-over")
    if (key := post(f"after-{n}")) <= highest:
        verdict(False, f"after restore {n} an append gets {key}, and a caller has had {highest}")
    highest = key
    if "control" in sys.argv:
        await_backup(f"after-{n}")
verdict(True, f"the keys rose through 8 restores, to {highest}")
