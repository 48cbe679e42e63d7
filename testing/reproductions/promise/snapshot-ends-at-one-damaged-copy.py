"""A feed with a snapshot must outlive damage to one copy of three."""

import base64
import os
import sys

from pools import Pool

from rig import call, lines, need, parse, run, verdict

KEYS = 2000

pool = Pool(replicas=3).form()
group = pool.group_in(0)
values = (base64.b64encode(os.urandom(3000)).decode() for _ in range(KEYS))
puts = ({"op": "put", "lane": "c", "key": f"{n:05}", "value": it} for n, it in enumerate(values))
run("apply", *pool.at, "--group", group, stdin=lines({"ops": [it]} for it in puts))
run("compact", *pool.at, "--group", group)
nodes = run("status", *pool.at, "--partition", 0)[0]["nodes"]
leader = pool.addrs.index(next(it["addr"] for it in nodes if it["role"] == "leader"))
table = max((pool.dirs[leader]).rglob("*.table"), key=lambda it: it.stat().st_size)
need(table.stat().st_size > 1 << 20, "no table has the keys")
if "control" not in sys.argv:
    with table.open("r+b") as file:
        file.seek(table.stat().st_size // 2)
        file.write(os.urandom(512))

fed = call("watch", *pool.at, "--groups", "--snapshot", "--no-follow")
keys = {it["key"] for it in parse(fed.stdout) if "key" in it}
verdict(
    (fed.returncode, len(keys)) == (0, KEYS),
    f"exit {fed.returncode} after {len(keys)} of {KEYS} keys: {fed.stderr[-200:]}",
)
