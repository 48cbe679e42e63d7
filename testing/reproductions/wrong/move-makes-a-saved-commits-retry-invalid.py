"""A retry after a move gets its original `seq` and root (P119, P19, P181).

A commit just under the size limit is saved under the caller's own identity. Its group moves, and the
caller repeats it. With `control` the commit is 1% smaller.
"""

import itertools
import sys
from hashlib import sha256

from pools import Pool

from rig import need, verdict
from shardroot import Client, Commit, Identity, Invalid

pool = Pool()
pool.topology.write_text(pool.topology.read_text().replace("shards = 32", "shards = 256"))
pool.form()
names = (f"g{n}" for n in itertools.count())
name = next(it for it in names if sha256(it.encode()).digest()[0] == 0)
group = Client(pool.at[1], timeout=60).group(name)


def send(size: int) -> object:
    commit = Commit()
    for n in range(50_000):
        commit.put("l", f"{n:05}", b"v" * size)
    try:
        return group.commit(commit, Identity("import", 1)).seq
    except Invalid as error:
        return error


need(isinstance(send(650), Invalid), "there is no limit")
sizes = range(640 if "control" in sys.argv else 649, 0, -1)
size, first = next((size, it) for size in sizes if not isinstance(it := send(size), Invalid))
pool.move(name, 1)
again = send(size)
verdict(again == first, f"it was saved as seq {first}, and its retry gave {again!r}")
