"""`verify` should name a segment that is missing from the middle of history, also while a dump or a
backup holds a snapshot.

`control` has no dump running.
"""

import subprocess
import sys
import time

from rig import TMP, call, kill, lines, need, next_line, put, run, serve, spawn, stop, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 8)
for _ in range(12):
    run(
        "apply",
        "--addr",
        addr,
        "--in-flight",
        1,
        stdin=lines({"ops": [put(n % 8, f"k{n}", "v" * 2000)]} for n in range(150)),
    )
    time.sleep(0.8)
stop(node)
segments = sorted((store / "commits").iterdir())
need(len(segments) >= 7 and segments[0].name.startswith("0000000001"), "too few segments")
node, addr = serve(store)
if "control" not in sys.argv:
    need(next_line(spawn("dump", "--dir", store, stdout=subprocess.PIPE)), "the dump did not start")
run("apply", "--addr", addr, stdin=lines([{"ops": [put(0, "a", "b")]}]))
time.sleep(5)
need(call("verify", "--dir", store).returncode == 0, "the store is not sound")
kill(node)
segments[2].unlink()
done = call("verify", "--dir", store)
feed = call("watch", "--dir", store, "--from", 0, "--no-follow")
verdict(
    done.returncode == 1,
    f"with segment 3 removed, verify exits {done.returncode}; a feed from 0 says {feed.stderr[-120:]!r}",
)
