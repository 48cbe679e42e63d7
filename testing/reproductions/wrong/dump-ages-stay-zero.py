"""`dump --addr` should give each key its age, also on a busy node that has a feed open and is asked
for dumps or proofs often.
"""

import time

from rig import TMP, need, run, serve, spawn, verdict

WAIT = 85  # past the checkpoint that comes each minute
store = TMP / "store"
node, addr = serve(store, "--shards", 8)
spawn("watch", "--addr", addr, "--from", 0)
time.sleep(1)
run("prove", "--addr", addr, "--shard", 1)
run("put", "--addr", addr, "--shard", 1, "old", "v")
written = time.monotonic()
spawn("bench", "--addr", addr, "--rate", 500, "--duration", f"{WAIT + 30}s")
while time.monotonic() < written + WAIT:
    run("prove", "--addr", addr, "--shard", 1)
    time.sleep(0.1)


def age(*target):
    return run("dump", *target, "--shard", 1, "--prefix", "old")[1]["age_s"]


remote, local = age("--addr", addr), age("--dir", store)
need(local >= WAIT - 65, f"the directory gives an age of {local} s")
verdict(
    remote >= WAIT - 65,
    f"a key that is {WAIT} s old has age_s {remote} from the node, and {local} from its directory",
)
