"""A node that may have only 200 threads, as in a container with a limit on processes, should not
abort on a valid commit.

Its pools grow without regard to the limit, and one that has shrunk to no thread panics when it
cannot start one. Needs root.
"""

import os
import random
import time

from rig import TMP, call, lines, need, put, serve, verdict, within

need(os.geteuid() == 0, "this needs root, to run the node as a user of its own")
user, home = random.randrange(200_000, 300_000), TMP / "home"
home.mkdir()
os.chown(home, user, user)
limited = [
    "prlimit",
    "--nproc=200",
    "setpriv",
    f"--reuid={user}",
    f"--regid={user}",
    "--clear-groups",
]
node, addr = serve(home / "store", "--fsync-delay", "2ms", wrap=limited)
# 16 MiB over all shards. The parts that a record cannot carry are synced side by side.
request = {"ops": [put(shard, "k", "v" * 4000) for shard in range(4096)]}
for _ in range(3):
    time.sleep(7)  # idle threads end
    call("apply", "--addr", addr, "--timeout", "5s", stdin=lines([request]))
    if within(2, lambda: node.poll() is not None):
        break
said = [
    line
    for line in (TMP / "serve.log").read_text().splitlines()
    if "panicked" in line or "refused a new" in line
]
verdict(node.poll() is None, f"the node's exit status is {node.poll()}: {' '.join(said[:2])}")
