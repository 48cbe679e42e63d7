"""`cluster init --timeout 3s` must end when the partition can never form.

The seed lacks one shard's log, so no peer can fetch from it. `control` leaves the seed whole.
"""

import sys

from rig import TMP, Cluster, call, need, parse, run, spawn, verdict, within

run(
    "apply",
    "--dir",
    TMP / "n1",
    "--shards",
    8,
    stdin='{"ops":[{"op":"put","shard":0,"key":"k","value":"v"}]}\n',
)
logs = list((TMP / "n1" / "logs").iterdir())
need(len(logs) == 1, "the store has no single log")
if "control" not in sys.argv:
    logs[0].unlink()
cluster = Cluster()
init = spawn("cluster", "init", TMP / "topology.toml", "--timeout", "3s")
if within(45, lambda: init.poll() is not None):
    verdict(True, f"init exited {init.returncode}")
status = parse(call("cluster", "status", "--addr", cluster.addr).stdout)[0]
longest = max(len(it["message"]) for it in status["problems"])
verdict(
    False, f"init --timeout 3s still waits after 45 s; the longest problem has {longest} characters"
)
