"""`--addr` "takes any nodes of a running cluster", also for lines that name their groups.

The cluster has a pool and a plain partition, and `apply` is given the latter's node. With `control` it
is given the pool's.
"""

import sys

from pools import Pool

from rig import TMP, await_listening, call, free_addrs, lines, run, spawn, verdict

pool, (plain,) = Pool(partitions=1).form(), free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "plain", "--listen", plain)
await_listening(plain)
run("cluster", "add-partition", "--plain", f"z={plain}", *pool.at, "--shards", 8)
at = pool.at if "control" in sys.argv else ("--addr", plain)
run("put", *at, "--group", "acme", "k", "v")
done = call("apply", *at, stdin=lines([{"group": "acme", "get": {"key": "k"}}]))
verdict(done.returncode == 0, f"`put` worked, and `apply` said {done.stdout or done.stderr}")
