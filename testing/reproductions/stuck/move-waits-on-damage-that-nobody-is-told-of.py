"""pool.md: "A move that cannot finish is cancelled". failures.md: damage is shown, and fetched from a peer.

While a slow move rests between two pages, 64 bytes of a recent commit go bad in the history of its source's leader.
The other two copies are sound. The move must end, either way, within a minute. With `control` no byte changes.
"""

import os
import sys
import time

from pools import Pool

from rig import call, need, parse, spawn, verdict_now, within
from shardroot import Client, Commit

pool = Pool(partitions=2, replicas=3, shards=16).form()
name = pool.group_in(0)
group = Client(pool.at[1]).group(name)
for n in range(3):
    group.commit(Commit().put("files", f"k{n}", os.urandom(200_000)))
nodes = parse(call("status", *pool.at, "--partition", 0).stdout)[0]["nodes"]
leader = pool.addrs.index(next(it["addr"] for it in nodes if it["role"] == "leader"))
# At this rate it rests for eight seconds after each of those values.
move = spawn(
    "cluster",
    "move",
    *pool.at,
    "--group",
    name,
    "--to",
    1,
    "--move-rate",
    "25KB",
    "--timeout",
    "5m",
)
time.sleep(1.5)
mark = os.urandom(64)
group.commit(Commit().put("", "k", os.urandom(5000) + mark + os.urandom(5000)))
group.commit(Commit().delete("", "k"))
for _ in range(6):
    group.commit(Commit().put("", "later", os.urandom(500_000)))
group.commit(Commit().delete("", "later"))
time.sleep(1)
places = [
    (it, at)
    for it in pool.dirs[leader].glob("commits/*")
    if (at := it.read_bytes().find(mark)) >= 0
]
need(places and move.poll() is None, "the commit is not in the log, or the move has ended")
for path, at in places * ("control" not in sys.argv):
    with path.open("r+b") as file:
        file.seek(at)
        file.write(bytes(64))
has_ended = within(60, lambda: move.poll() is not None)
status = parse(call("cluster", "status", *pool.at).stdout)[0]
verdict_now(
    has_ended,
    f"the move {'has' if has_ended else 'has not'} ended in 60 s; status says healthy {status['healthy']}, "
    f"with the problems {[it['message'] for it in status['problems']]}",
)
