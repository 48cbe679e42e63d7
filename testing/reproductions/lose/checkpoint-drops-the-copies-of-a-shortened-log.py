"""A log is emptied just after its last append, while the commit log has a sound copy of each part.
The checkpoint must not count it as synced and let the copies go.

`control`: the log is left alone. `killed`: it is emptied, and the node dies before any checkpoint.
"""

import os
import sys

from rig import TMP, call, kill, lines, parse, put, run, serve, stop, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 4)
run("apply", "--addr", addr, stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(50)))
if "control" not in sys.argv:
    for log in (store / "logs").iterdir():
        os.truncate(log, 0)
(kill if "killed" in sys.argv else stop)(node)
code = node.returncode

node, addr = serve(store)
dump = call("dump", "--addr", addr)
count = sum("key" in line for line in parse(dump.stdout))
verdict(count == 50, f"serve exited {code}; {count} of 50 saved keys read {dump.stderr}")
