"""On a partition's only copy, the tables of the shard that has a group's timers are damaged. Its lanes
in other shards should still be read. With `lanes` another shard is damaged, in which timers delete
keys. With `control` there is no timer.
"""

import itertools
import os
import sys
import time

from pools import Pool

from rig import call, lines, need, parse, run, stop, verdict

pool, lanes = Pool(partitions=1, shards=4096).form(), [f"c/{n}" for n in range(64)]
# The later of two groups in one range, since no table is read for what lies before its first key.
names = map(str, range(17))
places = sorted((run("locate", *pool.at, "--group", it)[0]["position"], it) for it in names)
pair = next((a, b) for a, b in itertools.pairwise(places) if a[0][0] == b[0][0])
before, acme = ((*pool.at, "--group", name) for _, name in pair)
timer = {} if "control" in sys.argv else {"expire_after": "10s" if "lanes" in sys.argv else "1h"}
puts = [{"op": "put", "lane": it, "value": "v"} for it in lanes]
ops = [it | {"key": "k"} for it in puts] + [it | {"key": "t"} | timer for it in puts]
for group in before, acme:
    run("apply", *group, stdin=lines([{"ops": ops}]))
run("compact", *pool.at, "--partition", 0)
stop(pool.children[0])
# The deeds' shard comes first, and then the one with the timers.
shards = sorted({it.name.split("-")[0] for it in pool.dirs[0].glob("tables/*.table")})
need(len(shards) > 4, "the range has too few shards")
for file in pool.dirs[0].glob(f"tables/{shards[1 + ('lanes' in sys.argv)]}-*.table"):
    file.write_bytes(os.urandom(file.stat().st_size))
need(not pool.start_lone(0), "the node takes its disk for an old one")
time.sleep(12 if "lanes" in sys.argv else 0)
gets = lines({"get": {"lane": it, "key": "k"}} for it in lanes)
answers = parse(call("apply", *acme, stdin=gets).stdout)
count = sum(it.get("value") == "v" for it in answers)
verdict(count > len(lanes) / 2, f"{count} of {len(lanes)} lanes can be read")
