"""Python's errors mean what the table says: damage is no `Invalid`, which blames the request.

Partition 0 is retired, and a group of partition 1 has a damaged log. With `control` it stays.
"""

import sys

from pools import Pool

from rig import need, stop, verdict
from shardroot import Client, Commit, Error, Invalid

pool = Pool("--history", "2s").form()
name = pool.group_in(1)
if "control" not in sys.argv:
    pool.retire(0)
Client(pool.addrs[1]).group(name).commit(Commit().put("lane", "k", "needle" * 500))
stop(pool.children[1])
for path in pool.dirs[1].glob("logs/*.log"):
    if (at := path.read_bytes().find(b"needle")) >= 0:
        with path.open("r+b") as log:
            log.seek(at)
            log.write(b"x" * 40)
pool.start(1)
try:
    Client(pool.addrs[1]).group(name).get("lane", "k")
except Error as error:
    need("damaged" in str(error), repr(error))
    verdict(not isinstance(error, Invalid), repr(error))
need(False, "the read met no damage")
