"""A move of an idle group of one key ends, however many client names have written to it (P118, P137).

Each commit has an identity with a name of its own, and `since`, as the manual asks of such callers.
Then all writes stop, and the group is moved. With `control`, the same commits share 100 names.
"""

import sys

from pools import Pool

from rig import call, lines, need, run, verdict

COMMITS, STEP = 200_000, 50_000
names = 100 if "control" in sys.argv else COMMITS
pool = Pool().form()
group = pool.group_in(0)
seq = 0
for first in range(0, COMMITS, STEP):
    commits = (
        {
            "id": {"client": f"request-{n % names}", "n": 1 + n // names, "since": seq},
            "ops": [{"op": "add", "lane": "bob", "key": "unread", "by": 1}],
        }
        for n in range(first, first + STEP)
    )
    seq = run("apply", *pool.at, "--group", group, stdin=lines(commits))[-1]["seq"]

moved = call("cluster", "move", *pool.at, "--group", group, "--to", 1, "--timeout", "30s")
need(moved.returncode == 0 or "no progress" in moved.stderr, f"move: {moved.stderr}")
verdict(moved.returncode == 0, f"the move of one idle key gave {moved.stdout or moved.stderr}")
