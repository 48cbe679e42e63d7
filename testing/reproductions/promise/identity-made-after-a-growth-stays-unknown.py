"""Once its `born` has ended, a commit "gets its receipt or is refused" (clients.md).

A lone partition grows to three. Only then is an identity made. The leader is drained, and the commit,
which has a letter, is sent. With `control` the partition had three nodes from the start.
"""

import sys
import time

from pools import Caller, Pool

from rig import run, verdict

is_control = "control" in sys.argv
pool = Pool(replicas=3 if is_control else 1).form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
if not is_control:
    pool.grow(1)
time.sleep(5)
born = run("locate", *pool.at, "--group", sender)[0]["born"]
nodes = run("status", *pool.at, "--partition", 1)[0]["nodes"]
(leader,) = (it["addr"] for it in nodes if it["role"] == "leader")
run("cluster", "drain", leader, *pool.at)
commit = {
    "id": {"client": "api-7", "n": 1, "born": born},
    "group": sender,
    "ops": [{"op": "put", "key": "k", "value": "v"}],
    "send": [{"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}],
}
heard = [Caller(*pool.at).ask(commit).get("error") for _ in range(3)]
verdict(heard[-1] == "refused", f"its attempts heard {heard}")
