"""`backup --durable` "copies all that the node has saved", and "also reads a crashed node" (backup.md).

The node crashes half a second after the backup began. With `control` it crashes just before.
"""

import subprocess
import sys
import time

from rig import TMP, kill, lines, next_line, put, run, serve, spawn, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 4, "--memory", "32MiB")
for n in range(3):
    requests = lines({"ops": [put(0, f"k{n}/{it}", "v")]} for it in range(100))
    returned = run("apply", "--addr", addr, stdin=requests)[-1]["seq"]
    time.sleep(0.3)
if "control" in sys.argv:
    kill(node)
backup = spawn("backup", "--dir", store, "--to", TMP / "place", "--durable", stdout=subprocess.PIPE)
time.sleep(0.5)
kill(node)
made = next_line(backup)
verdict(
    backup.wait() or made["seq"] >= returned,
    f"seq {returned} was returned before the backup began. It exits {backup.returncode}: {made}",
)
