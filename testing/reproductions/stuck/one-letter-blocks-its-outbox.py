"""A letter that cannot apply is kept as text, and later ones arrive (P113, P112). The receiver has the
key with the highest number under `undelivered/`. With `control` that key has a low number.
"""

import sys

from pools import Pool

from rig import call, lines, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
number = "0" * 20 if "control" in sys.argv else "9" * 20
run("put", *pool.at, "--group", receiver, "text", "no number")
call("put", *pool.at, "--group", receiver, f"undelivered/{number}", "end")
for key in ("text", "count"):
    letter = {"group": receiver, "ops": [{"op": "add", "lane": "", "key": key, "by": 1}]}
    run("apply", *pool.at, "--group", sender, stdin=lines([{"ops": [], "send": [letter]}]))
came = within(
    15, lambda: '"value":"1"' in call("get", *pool.at, "--group", receiver, "count").stdout
)
status = call("cluster", "status", *pool.at, "--check").returncode
verdict(came, f"the sound letter came: {came}; `cluster status --check` exits {status}")
