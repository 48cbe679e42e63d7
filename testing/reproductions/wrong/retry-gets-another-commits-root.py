"""Two partitions save commits at the same `seq`s, and one's group moves to the other. Retried in
pairs, each must get its own root. With `control` one group's retries all come first.
"""

import sys

from pools import Pool

from rig import lines, run, verdict

pool = Pool().form()
groups, saved = [pool.group_in(0), pool.group_in(1)], []
for group in groups:
    ops = [{"op": "add", "key": "n", "by": 1}]
    numbers = range(len(saved) + 1, len(saved) + 101)
    commits = [{"group": group, "id": {"client": "api", "n": n}, "ops": ops} for n in numbers]
    receipts = run("apply", *pool.at, "--in-flight", 1, stdin=lines(commits))
    saved += zip(commits, receipts, strict=True)
pool.move(groups[1], 0)
if "control" not in sys.argv:
    saved.sort(key=lambda it: it[1]["seq"])
answers = run("apply", *pool.at, stdin=lines(commit for commit, _ in saved))
wrong = sum(got["root"] != first["root"] for got, (_, first) in zip(answers, saved, strict=True))
verdict(not wrong, f"{wrong} of {len(saved)} retries got another root")
