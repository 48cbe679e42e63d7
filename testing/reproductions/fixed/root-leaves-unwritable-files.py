"""A --dir writer that root runs on another user's store should be refused, or leave it usable by
its owner. Needs root.
"""

import os
import shutil
import subprocess
import sys

from rig import BIN, TMP, call, lines, need, next_line, put, run, spawn, verdict

need(os.geteuid() == 0, "this needs root")
sys.modules["rig"].BIN = str(shutil.copy(BIN, TMP))  # where the owner can run it
owner = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
(TMP / "home").mkdir()
os.chown(TMP / "home", 65534, 65534)
store = TMP / "home/store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]), wrap=owner)
codes = [
    call("compact", "--dir", store).returncode,
    call("put", "--dir", store, "--shard", 3, "k", "v").returncode,
]
node = spawn("serve", "--dir", store, "--listen", "127.0.0.1:0", wrap=owner, stdout=subprocess.PIPE)
if not (ready := next_line(node)):
    verdict(False, f"root's compact and put exit {codes}; the owner's node then does not start")
done = call("put", "--addr", ready["addr"], "--timeout", "3s", "--shard", 3, "k", "w")
verdict(
    done.returncode == 0,
    f"root's compact and put exit {codes}; the owner's put then exits {done.returncode}: {done.stderr}",
)
