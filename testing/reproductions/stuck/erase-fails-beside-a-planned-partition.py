"""`erase` ends in a pool whose partitions all run (1186).

An earlier `add-partition` has failed on its new node's full disk, and left only a plan in the map.
With `control` none was tried.
"""

from isolation import isolate

isolate()

import sys
from contextlib import suppress

from pools import Pool

from rig import await_listening, call, free_addrs, kill, mount, need, run, spawn, verdict

pool, (new,) = Pool().form(), free_addrs(1)
run("put", *pool.at, "--group", "acme", "k", "v")
if "control" not in sys.argv:
    disk = mount("tiny", "-t", "tmpfs", "-o", "size=64k", "tiny")
    node = spawn("serve", "--cluster", pool.name, "--dir", disk / "store", "--listen", new)
    await_listening(new)
    with suppress(OSError):
        (disk / "filler").write_bytes(bytes(1 << 20))
    added = call("cluster", "add-partition", *pool.at, "--groups", f"x={new}")
    need("No space" in added.stderr, f"it did not fail as planned: {added.stderr}")
    kill(node)
done = call("erase", *pool.at, "--group", "acme", wrap=["timeout", 50])
verdict(not done.returncode, f"erase exits {done.returncode}: {done.stderr} {done.stdout}")
