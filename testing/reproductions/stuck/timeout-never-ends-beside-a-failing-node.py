"""`cluster replace --timeout 10s` should "give up after this long without progress", and say why,
when the new node's disk is too small.

The history is short, so the node must fetch an image, as it must for any store of size. With
`control` the new node is killed after the swap has begun, which is no progress either. Needs root.
"""

import sys

from isolation import isolate

isolate()
import subprocess
import time

from rig import TMP, Cluster, fill, kill, mount, need, spawn, verdict, within

WAIT = 60
small = mount("small", "-t", "tmpfs", "-o", "size=48m", "none")
cluster = Cluster(
    "--history", "1MiB", spares=1, dirs=[TMP / "n0", TMP / "n1", TMP / "n2", small / "n3"]
).form()
fill(cluster.addr, list(range(6000)), 8)
began = time.monotonic()
replace = spawn(
    "cluster",
    "replace",
    cluster.addrs[2],
    cluster.addrs[3],
    "--addr",
    cluster.addr,
    "--timeout",
    "10s",
    stderr=subprocess.PIPE,
)
need(
    within(20, lambda: any("being replaced" in it for it in cluster.problems())),
    "the swap did not begin",
)
if sys.argv[1:] == ["control"]:
    cluster.kill(3)
said: set[str] = set()
has_ended = within(
    WAIT,
    lambda: (
        said.update(it for it in cluster.problems() if cluster.addrs[3] in it)
        or replace.poll() is not None
    ),
    0.3,
)
took = time.monotonic() - began
kill(replace)
print(*sorted(said)[:8], sep="\n")
verdict(
    has_ended,
    f"replace --timeout 10s {'ended' if has_ended else 'still ran'} after {took:.0f} s, and said {replace.stderr.read()[:150]!r}",
)
