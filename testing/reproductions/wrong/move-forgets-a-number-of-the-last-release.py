"""A number that 0.5.0 remembered of an emptied prefix outlasts the upgrade and a move (1290).

SHARDROOT_PREVIOUS names that release's binary. Under it a key is imported, deleted and compacted away.
The pool is upgraded, and the group moves. With `control` it stays where it is.
"""

import os
import sys

from pools import Pool

import rig
from rig import await_listening, lines, need, run, verdict

KEY = f"m/{1_512_085_950:020}"

need(previous := os.environ.get("SHARDROOT_PREVIOUS"), "this needs the binary of 0.5.0")
present, rig.BIN = rig.BIN, previous
pool = Pool().form()
name = pool.group_in(0)
group = *pool.at, "--group", name
run("put", *group, KEY, "imported")
run("delete", *group, KEY)
run("compact", *group)

pool.kill()
rig.BIN = present
pool.start(*pool.children)
await_listening(*pool.addrs)
if "control" not in sys.argv:
    pool.move(name, 1)
append = {"op": "append", "prefix": "m/", "value": "new"}
(key,) = run("apply", *group, stdin=lines([{"ops": [append]}]))[0]["appended"]
verdict(key > KEY, f"{key} came after {KEY}")
