"""A move "that needs none of the bad blocks is how a group is rescued" (bug 1072).

Five groups share a shard of a lone partition, and one block of one group is garbled. The other
four still read whole, so they must be able to move. With `control` nothing is garbled.
"""

import itertools
import os
import sys

from pools import Pool

from rig import call, lines, need, run, stop, verdict

pool = Pool().form()


def is_in_first_range(name: str) -> bool:
    return run("locate", *pool.at, "--group", name)[0]["position"].startswith("0")


names = list(itertools.islice(filter(is_in_first_range, (f"g{n}" for n in range(999))), 5))
for name in names:
    puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(500).hex()} for n in range(200))
    run("apply", *pool.at, "--group", name, stdin=lines({"ops": [it]} for it in puts))
run("compact", *pool.at, "--group", names[0])
stop(pool.children[0])
if "control" not in sys.argv:
    table = max(pool.dirs[0].glob("tables/*"), key=lambda it: it.stat().st_size)
    os.pwrite(os.open(table, os.O_RDWR), os.urandom(64), table.stat().st_size // 2)
pool.start(0)
sound = [it for it in names if not call("dump", *pool.at, "--group", it).returncode]
need(len(sound) >= 3, "too few groups read whole")
move = ("cluster", "move", *pool.at, "--to", 1, "--timeout", "5s", "--group")
failures = [done.stderr for it in sound if (done := call(*move, it)).returncode]
need(all("is damaged" in it for it in failures), str(failures))
verdict(not failures, f"{len(failures)} of {len(sound)} sound groups cannot move {failures[:1]}")
