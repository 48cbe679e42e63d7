"""A segment of history is lost while a reader holds an older snapshot. `verify` names it. It should
still do so after a restart of the node. `control` has no reader.
"""

import subprocess
import sys

from rig import TMP, call, fill, need, next_line, run, serve, spawn, stop, verdict

store = TMP / "s"
node, addr = serve(store, "--shards", 4)
fill(addr, list(range(40)), 4)
stop(node)
node, addr = serve(store)
if "control" not in sys.argv:
    need(next_line(spawn("dump", "--dir", store, stdout=subprocess.PIPE)), "no reader")
for _ in range(5):
    fill(addr, list(range(300)), 4)
    run("compact", "--addr", addr)
stop(node)
segments = sorted(it for it in (store / "commits").glob("*.commits") if int(it.name[:10]))
segments[len(segments) // 2].unlink()
need(call("verify", "--dir", store).returncode == 1, "verify missed it before the restart")
node, addr = serve(store)
after = call("verify", "--dir", store).returncode
marks = [it.name for it in (store / "commits").glob("*.gap")]
verdict(after == 1, f"verify exited 1 before the restart and {after} after it; marks: {marks}")
