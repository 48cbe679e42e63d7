"""An erasure among millions of groups should take at most twice as long as among a thousand.

This counts the bytes that it rewrites, among a thousand users and then among 200,000.
With `control` none join.
"""

import sys

from pools import Pool

from rig import lines, run, verdict

pool = Pool(partitions=1, shards=256).form()


def join(users: range) -> None:
    puts = ({"group": f"u/{n}", "ops": [{"op": "put", "key": "m/1", "value": "hi"}]} for n in users)
    run("apply", *pool.at, stdin=lines(puts))


def rewritten() -> int:
    run("put", *pool.at, "--group", "u/7", "m/1", "hi")
    run("compact", *pool.at)
    before = set(pool.dirs[0].glob("tables/*"))
    run("erase", *pool.at, "--group", "u/7")
    return sum(it.stat().st_size for it in set(pool.dirs[0].glob("tables/*")) - before)


join(range(1000))
few = rewritten()
if "control" not in sys.argv:
    join(range(1000, 200_000))
many = rewritten()
verdict(many <= 2 * few, f"it rewrote {many} bytes, and {few} among a thousand users")
