"""A group whose values are within the limits can move (P118, P128).

Each of 12 lanes has a value of 6 MB, and then a small one. The lanes lie in different shards of the
16 that a range has in a store of 4,096. With `control`, the small key sorts first.
"""

import sys

from pools import Pool

from rig import call, lines, need, run, verdict

pool = Pool()
pool.topology.write_text(pool.topology.read_text().replace("shards = 32", "shards = 4096"))
group = pool.form().group_in(0)
small = "about" if "control" in sys.argv else "name"


def put(lane: str, key: str, value: str) -> None:
    ops = [{"op": "put", "lane": lane, "key": key, "value": value}]
    run("apply", *pool.at, "--group", group, stdin=lines([{"ops": ops}]))


for n in range(60):
    put(f"file{n}", small, f"file{n}")
stored = run("dump", "--dir", pool.dirs[0])
lanes = {it["shard"]: it["value"] for it in stored if it.get("value", "").startswith("file")}
need(len(lanes) >= 12, f"only {len(lanes)} shards")
run("erase", *pool.at, "--group", group)
for lane in list(lanes.values())[:12]:
    put(lane, "data", "x" * 6_000_000)
    put(lane, small, lane)
tries = [call("cluster", "move", *pool.at, "--group", group, "--to", 1) for _ in range(2)]
verdict(pool.locate(group) == 1, f"two moves gave {[it.stdout or it.stderr for it in tries]}")
