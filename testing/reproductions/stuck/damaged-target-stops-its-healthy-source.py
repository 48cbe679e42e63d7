"""`--cancel` works until the take (pool.md), and beside damage other shards go on.

A lone partition has lost the log of a shard that no range uses. A group of 30 MB is moved there.
The operator cancels that, and the sound source restarts. With `control` the log stays.
"""

import os
import sys

from pools import Pool

from rig import call, lines, need, run, stop, verdict, within

pool = Pool().form()
small, large, other = (pool.group_in(0, it) for it in "abc")


def fill(name, count, size):
    puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(size).hex()} for n in range(count))
    run("apply", *pool.at, "--group", name, stdin=lines({"ops": [it]} for it in puts))


fill(small, 300, 500)
fill(large, 600, 25_000)
pool.move(small, 1)
run("cluster", "move", *pool.at, "--group", small, "--to", 0, "--linger", "5s")
stop(pool.children[1])
if "control" not in sys.argv:
    max(pool.dirs[1].glob("logs/*.log"), key=lambda it: it.stat().st_size).unlink()
pool.start(1)
ranges = ("ranges", *pool.at, "--partition", 1)
need(within(30, lambda: all(it["state"] == "owned" for it in run(*ranges)), 0.5), "no drop")
move = ("cluster", "move", *pool.at, "--group", large, "--to", 1, "--timeout", "4s")
call(*move, wrap=("timeout", 15))
cancelled = call(*move, "--cancel")
stop(pool.children[0])
pool.start(0)
done = call("put", *pool.at, "--group", other, "--timeout", "20s", "k", "v")
verdict(not done.returncode, f"a put at the source exits {done.returncode}; {cancelled.stderr}")
