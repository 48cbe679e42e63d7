"""A group's dump that exits with 0 must have the letters that the group has sent to itself."""

import sys
import time

from pools import Pool

from rig import call, lines, parse, run, verdict

LETTERS = 10

pool = Pool("--fsync-delay", "5ms", replicas=3).form()
letter = {"group": "acme", "ops": [{"op": "add", "lane": "bob", "key": "unread", "by": 1}]}
for turn in range(1, 11):
    commits = lines([{"ops": [], "send": [letter]}] * LETTERS)
    run("apply", *pool.at, "--group", "acme", stdin=commits)
    if "control" in sys.argv:
        time.sleep(2)
    dumped = call("dump", *pool.at, "--group", "acme")
    count = sum(int(it["value"]) for it in parse(dumped.stdout) if "value" in it)
    if dumped.returncode == 0 and count != turn * LETTERS:
        verdict(False, f"dump {turn} exits with 0, and has {count} of {turn * LETTERS} letters")
verdict(True, "each dump has every letter, or fails")
