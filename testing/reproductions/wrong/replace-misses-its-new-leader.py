"""`cluster replace` of the leader, while another member is dead, must report the swap that it made.

The lead must fall to the new node, which depends on its random id, so this tries up to six times.
`control` replaces the live follower instead.
"""

import sys
import time

from rig import Cluster, call, need, parse, run, verdict

cluster = Cluster(spares=6).form()
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
cluster.kill((cluster.leader() + 1) % 3)
time.sleep(7)  # it is demoted after 5 s


def roles(addr):
    nodes = parse(call("cluster", "status", "--addr", addr).stdout)[0]["partitions"][0]["nodes"]
    return {it["addr"]: it["role"] for it in nodes}


wanted, at = "follower" if "control" in sys.argv else "leader", cluster.addr
for new in cluster.addrs[3:]:
    old = next(addr for addr, role in roles(at).items() if role == wanted)
    done = call("cluster", "replace", old, new, "--addr", at, "--timeout", "15s")
    now, at = roles(new), new
    need(old not in now and new in now, f"the swap was not made: {done.stderr}")
    if done.returncode:
        verdict(False, f"the swap was made and the new node is {now[new]}, but: {done.stderr}")
verdict(True, "six swaps were made and reported")
