"""A number that 0.5.0 remembered of an emptied prefix outlasts the upgrade and moves (1290).

Under that release keys are imported, deleted and compacted away. The pool is upgraded, and the group
moves there and back. Some prefixes get their append at each stop. One that had no import must not
skip ahead. With `control` the group stays where it is.
"""

import sys

from pools import Pool

import rig
from rig import await_listening, lines, run, verdict

STOPS = 1, 0, 1
IMPORTED = [(f"l{n % 7}", f"m{n}/", 1_512_085_950 * 10 ** (n % 10)) for n in range(90)]


def apply(ops):
    return run("apply", *group, stdin=lines({"ops": [it]} for it in ops))


def append(prefixes):
    ops = [{"op": "append", "lane": it[0], "prefix": it[1], "value": "new"} for it in prefixes]
    return [int(it["appended"][0][-20:]) for it in apply(ops)]


present = rig.use_previous_release("SHARDROOT_0_5")
pool = Pool().form()
name = pool.group_in(0)
group = *pool.at, "--group", name
keys = [{"lane": lane, "key": f"{prefix}{number:020}"} for lane, prefix, number in IMPORTED]
apply([{"op": "put", "value": "imported"} | it for it in keys])
apply([{"op": "delete"} | it for it in keys])
run("compact", *group)

pool.kill()
rig.BIN = present
pool.start(*pool.children)
await_listening(*pool.addrs)
wrong = []
for stop, partition in enumerate(STOPS):
    if "control" not in sys.argv:
        pool.move(name, partition)
    due = IMPORTED[stop :: len(STOPS)]
    wrong += [(it, got) for it, got in zip(due, append(due), strict=True) if got != it[2] + 1]
    wrong += [("new", got) for got in append([("l0", f"new{stop}/")]) if got > 10**6]
verdict(not wrong, f"{len(wrong)} appends had another number than the next: {wrong[:3]}")
