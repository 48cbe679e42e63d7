"""A retry after a move gets its original receipt (P119, P19), and a crash costs only time (P59).

A caller commits under its own identity while its group moves. The target is killed as it takes the
range, and starts again. The caller repeats its last saved commit, and then makes a new one. Both must
be answered. With `control` the target is killed after the move.
"""

import sys
import time

from pools import Pool

from rig import need, run, spawn, verdict
from shardroot import Client, Commit, Error, Identity

pool = Pool().form()
name, commit = pool.group_in(0), Commit().add("lane", "paid", 1)
pool.kill(1)
pool.flags = ("--fsync-delay", "1s")
pool.start(1)
pool.group_in(1)
mover = spawn("cluster", "move", *pool.at, "--group", name, "--to", 1)

number, receipt = 1, None
with Client(pool.at[1], timeout=0.3) as hasty:
    while mover.poll() is None:
        try:
            receipt = hasty.group(name).commit(commit, Identity("api-7", number))
            number += 1
            time.sleep(0.02)
        except Error:
            if receipt and any(it["state"] == "sealed" for it in run("ranges", *pool.at)):
                break
need(mover.poll() is None, "the seal was missed")
if "control" in sys.argv:
    mover.wait()
pool.kill(1)
pool.flags = ()
pool.start(1)
need(pool.locate(name) == 1, "the group did not move")

group, answers = Client(pool.at[1], timeout=10).group(name), []
for identity in Identity("api-7", number - 1), None, None:
    try:
        answers.append(group.commit(commit, identity).seq)
    except Error as error:
        answers.append(type(error).__name__)
verdict(
    answers[0] == receipt.seq and isinstance(answers[-1], int),
    f"the retry of seq {receipt.seq} and two new commits, with 10 s each, gave {answers}",
)
