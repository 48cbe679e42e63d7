"""A client has used a group, whose partition is then retired. It must find the group again. With
`control` the group only moves.
"""

import sys

from pools import Caller, Pool

from rig import need, verdict, within

pool = Pool("--history", "1s").form()
group, caller = pool.group_in(1), Caller(*pool.at)
commit = {"group": group, "ops": [{"op": "add", "key": "n", "by": 1}]}
need("seq" in caller.ask(commit), "the first commit failed")
if "control" in sys.argv:
    pool.move(group, 0)
else:
    pool.retire(1)
answers = []
within(25, lambda: answers.append(caller.ask(commit)) or "seq" in answers[-1], 1)
verdict(len(answers) == 1 and "seq" in answers[0], f"commit {len(answers)} gave {answers[-1]}")
