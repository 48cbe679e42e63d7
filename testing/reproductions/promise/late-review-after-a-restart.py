"""A node restarts with garbage in one shard, compacts another, and takes a commit. Once it has been
still for 11 s it must stay so. With `control` there is no compaction.
"""

import os
import sys
import time

from rig import TMP, kill, lines, put, run, serve, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
commits = ({"ops": [put(1, "k", os.urandom(500).hex())]} for _ in range(2000))
run("apply", "--addr", addr, stdin=lines(commits))
kill(node)
node, addr = serve(store)
if "control" not in sys.argv:
    run("compact", "--addr", addr, "--shard", 3)
run("put", "--addr", addr, "--shard", 2, "k", "v")

names, still, longest = set(), 0, 0
for _ in range(40):
    time.sleep(1)
    before, names = names, set(store.rglob("*"))
    still, longest = (still + 1, longest) if names == before else (0, max(longest, still))
verdict(longest < 11, f"it wrote after being still for {longest} s")
