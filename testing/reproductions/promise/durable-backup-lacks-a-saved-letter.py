"""`backup --durable` copies all that the node has saved, returned or not (backup.md).

Each backup starts once a read has shown the letter. With `control` an empty commit comes first.
"""

import sys

from pools import Pool

from rig import TMP, lines, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
behind = []
for n in range(10):
    letter = {"group": receiver, "ops": [{"op": "put", "key": f"k{n}", "value": "v"}]}
    run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))
    get = "get", *pool.at, "--group", receiver, f"k{n}"
    need(within(20, lambda get=get: run(*get)[0]["value"], 0.01), "the letter did not come")
    version = run(*get)[0]["version"]
    if "control" in sys.argv:
        pool.return_root(1)
    made = run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups", "--durable")[0]
    if made["seq"] < version:
        behind.append(made["stale"])
verdict(not behind, f"{len(behind)} of 10 backups lacked the letter, and {sum(behind)} said stale")
