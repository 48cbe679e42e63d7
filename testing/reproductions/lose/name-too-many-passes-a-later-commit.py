"""clients.md: "A commit that ended as unknown never applies behind a later one of the same client".

One tenant's client names fill a partition's share of memory (201), so its neighbour's commit under a
new name is unknown. That client saves a later value. The tenant is moved away, and the client finds
out with `Unknown.identity`. With `control` the tenant stays.
"""

import subprocess
import sys

from pools import Pool

from rig import lines, need, spawn, verdict, within
from shardroot import Client, Commit, Refused, Unknown

pool = Pool().form()
noisy, quiet = pool.group_in(1, "n"), pool.group_in(0, "q")
pool.move(noisy, 0)
sender = spawn("apply", *pool.at, "--group", noisy, stdin=subprocess.PIPE)
ops = [{"op": "put", "key": "k", "value": "v"}]
text = lines({"id": {"client": f"r{n}", "n": 1}, "ops": ops} for n in range(570_000))
sender.communicate(text.encode())

group, earlier = Client(pool.at[1]).group(quiet), Commit().put("", "k", "earlier")
try:
    group.commit(earlier, group.identity("api-7", 1))
    need(False, "there was room for another name")
except Unknown as error:
    identity = error.identity
group.commit(Commit().put("", "k", "later"))
if "control" not in sys.argv:
    pool.move(noisy, 1)


def finds_out() -> bool:
    try:
        group.commit(earlier, identity)
    except (Refused, Unknown) as error:
        return isinstance(error, Refused)
    return True


within(20, finds_out, 0.5)
value = group.get("", "k").value
verdict(value == b"later", f"after finding out, the key holds {value!r}")
