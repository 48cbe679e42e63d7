"""clients.md: "For `apply`, `born` is the `born` of `locate --group`", and a failed `if` conflicts.

A group is restored. Only then does a caller ask for `born`, and send a new commit with a letter and
a condition that fails. With `control` there is no restore.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, parse, run, verdict

pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
ops, at = [{"op": "put", "key": "k", "value": "v"}], (*pool.at, "--group", name)
run("apply", *at, stdin=lines([{"ops": ops}]))
if "control" not in sys.argv:
    time.sleep(1.5)
    run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
    pool.kill(1)
    shutil.rmtree(pool.dirs[1])
    run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
    pool.start(1)
    run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
request = {
    "id": {"client": "api-7", "n": 1, "born": run("locate", *at)[0]["born"]},
    "if": [{"key": "k", "absent": True}],
    "ops": ops,
    "send": [{"group": receiver, "ops": ops}],
}
answers = [parse(call("apply", *at, stdin=lines([request])).stdout)[0] for _ in range(2)]
told = [it.get("error") for it in answers]
need(set(told) <= {"conflict", "unknown"}, str(answers))
verdict(told == ["conflict"] * 2, f"the commit and its repeat gave {told}: {answers[0]['message']}")
