"""A dump of groups fails if it would leave out their letters (the fix of 904).

A group pays another of its partition by letter, and the writes stop. `dump --dir --groups` begins
while the last letters are on their way. If it exits 0, it must have every coin. With `control` it
begins once they have arrived.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, lines, need, parse, run, verdict, within

COINS, LETTERS = 100_000, 1500
pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(0, "r")


def add(group, by, **more):
    return {"group": group, "ops": [{"op": "add", "lane": "", "key": "coins", "by": by}], **more}


def has_received(coins):
    return int(run("get", *pool.at, "--group", receiver, "coins")[0]["value"]) >= coins


def dump():
    """A directory shows deliveries only once a caller has had a later root."""
    touch = "put", *pool.at, "--group", sender, "seen", ""
    run(*touch)
    flags = "--dir", pool.dirs[0], "--groups", "--allow-stale"
    dumping = ThreadPoolExecutor().submit(call, "dump", *flags)
    while not dumping.done():
        run(*touch)
    return dumping.result()


run("apply", *pool.at, stdin=lines([add(sender, COINS), add(receiver, 0)]))
for turn in range(1, 4):
    run("apply", *pool.at, stdin=lines([add(sender, -1, send=[add(receiver, 1)])] * LETTERS))
    due = turn * LETTERS - (0 if "control" in sys.argv else 300)
    need(within(60, lambda due=due: has_received(due), 0), "the letters do not arrive")
    if "control" in sys.argv:
        time.sleep(1.5)
    done = dump()
    if done.returncode:
        need("letters" in done.stderr, f"the dump failed: {done.stderr}")
        continue
    total = sum(int(it["value"]) for it in parse(done.stdout) if it.get("key") == "coins")
    if total != COINS:
        verdict(False, f"dump {turn} exits 0 with {total} of {COINS} coins: {done.stderr!r}")
verdict(True, "each dump failed or had every coin")
