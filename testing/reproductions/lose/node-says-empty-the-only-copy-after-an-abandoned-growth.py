"""A waiting node gives the way out (P69), and that does not delete the only copy (as bug 917).

A lone node's directory is copied before a growth, which is given up. Its disk then fails, and the
operator starts it on that copy. No other node has any data, and the operator follows its advice.
With `control` it never grew.
"""

from isolation import isolate

isolate(network=True)

import shutil
import sys

from pools import Pool

from rig import (
    TMP,
    await_listening,
    call,
    free_addrs,
    need,
    run,
    spawn,
    stop,
    system,
    verdict,
    within,
)

system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=1).form()
run("put", *pool.at, "--group", "acme", "k", "v")
stop(pool.children[0])
shutil.copytree(pool.dirs[0], TMP / "copy")
pool.start(0)
run("get", *pool.at, "--group", "acme", "k")
node = "serve", "--cluster", pool.name
if "control" not in sys.argv:
    new, grow = dict(zip("xy", free_addrs(2), strict=True)), ("cluster", "add-replicas", *pool.at)
    for zone, addr in new.items():  # With the wrong --shards they cannot join.
        spawn(*node, "--shards", 3, "--dir", TMP / zone, "--listen", addr)
    await_listening(*new.values())
    begun = call(*grow, *map("=".join, new.items()), "--timeout", "3s")
    need("the growth goes on" in begun.stderr, f"no growth is under way: {begun.stderr}")
    run(*grow, "--abandon")
pool.kill(0)
with (TMP / "log").open("wb") as log:
    child = spawn(*node, "--dir", TMP / "copy", "--listen", pool.addrs[0], stderr=log)
within(8, lambda: child.poll() is not None)
said = (TMP / "log").read_text()
if child.poll() is not None:
    if "`member` file" not in said or "other nodes will fill it" in said:
        verdict(False, f"exit {child.poll()}: {said.splitlines()[-1]}")
    (TMP / "copy/member").unlink()
    spawn(*node, "--dir", TMP / "copy", "--listen", pool.addrs[0])
    await_listening(pool.addrs[0])
    again = "--recreate", 0, "--groups", f"z={pool.addrs[0]}"
    run("cluster", "add-partition", "--addr", pool.addrs[-1], *again)
[found] = run("get", *pool.at, "--group", "acme", "k", "--timeout", "60s")
verdict(found["value"] == "v", f"the copy serves {found['value']}")
