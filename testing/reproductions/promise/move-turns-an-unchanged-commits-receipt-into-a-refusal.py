"""A repeat under your own identity gives the same answer, also after a move (P119, P181).

One commit changes nothing and gets a receipt, and another gets a conflict. The group moves, with no
restart or election. Both are then repeated. With `control` the group stays.
"""

import sys

from pools import Pool

from rig import call, lines, need, parse, run, verdict

pool = Pool().form(linger="5m")
group = pool.group_in(0)
born = run("locate", *pool.at, "--group", group)[0]["born"]


def put(value, **fields):
    request = {"group": group, "ops": [{"op": "put", "lane": "l", "key": "k", "value": value}]}
    [answer] = parse(call("apply", *pool.at, stdin=lines([request | fields])).stdout)
    return answer.get("error") or (answer["seq"], answer["root"][:8])


def ask():
    wanted = {"if": [{"lane": "l", "key": "k", "absent": True}]}
    return [
        put("first", id={"client": "api-1", "n": 1, "born": born}, skip_unchanged=True),
        put("never", id={"client": "api-2", "n": 1, "born": born}, **wanted),
    ]


put("first")
answers = ask()
need(isinstance(answers[0], tuple) and answers[1] == "conflict", f"first answers: {answers}")
if "control" not in sys.argv:
    pool.move(group, 1)
put("later")
repeats = ask()
verdict(repeats == answers, f"the answers were {answers}, and the repeats got {repeats}")
