"""One group's keys show nothing of another's, and a lone `append` is told its key (cli.md).

A group has a message under a time. Its neighbour has a key that ends in a 20-digit account number,
and is erased. The first group moves, and appends. With `control` it does not move.
"""

import itertools
import sys
from hashlib import sha256

from pools import Pool

from rig import lines, run, verdict

ACCOUNT = 40817810099910004312
pool = Pool().form()
names = (f"g{n}" for n in itertools.count())
group, other = itertools.islice((it for it in names if sha256(it.encode()).digest()[0] == 0), 2)


def apply(name, **op):
    commit = {"ops": [{"lane": "c", "value": "v", **op}]}
    return run("apply", *pool.at, "--group", name, stdin=lines([commit]))[0]


apply(group, op="put", key=f"m/{1_800_000_000_000:020}")
apply(other, op="put", key=f"account/{ACCOUNT}")
run("erase", *pool.at, "--group", other)
if "control" not in sys.argv:
    pool.move(group, 1 - pool.locate(group))
told = apply(group, op="append", prefix="m/")["appended"]
key = run("dump", *pool.at, "--group", group)[-1]["key"]
verdict(told == [key] and key != f"m/{ACCOUNT + 1}", f"it appended {key}, and was told {told}")
