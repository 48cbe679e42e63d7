"""A forced recovery should go on from the most complete log among the nodes that run, also if one
joined while another was away.

One machine is off while another is replaced. Then one of the two voters is lost for good, and the
operator starts the machine that was off and forces a recovery through it. The new member runs all
the while, has every commit, and is talking to that machine. Refusing the command, or going on from
the new member's log, would both do.
"""

import time

from rig import Cluster, call, need, parse, run, verdict

LOST, REPLACED, AWAY, NEW = range(4)
cluster = Cluster(spares=1).form()
addrs = cluster.addrs


def value(addr):
    return [
        it.get("value")
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, "k").stdout)
    ]


run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
time.sleep(0.5)
cluster.stop(AWAY)
# The command waits in vain for the machine that is off, but the new member joins and votes.
call("cluster", "replace", addrs[REPLACED], addrs[NEW], "--addr", addrs[LOST], "--timeout", "15s")
roles = {m["addr"]: m["role"] for s in run("status", "--addr", addrs[LOST]) for m in s["nodes"]}
need(roles.get(addrs[NEW]) in ("follower", "leader"), f"the new member did not join: {roles}")
cluster.stop(REPLACED)
saved = run("put", "--addr", addrs[LOST], "--shard", 1, "k", "new")[0]["seq"]
need(value(addrs[NEW]) == ["new"], "the new member lacks the commit")

cluster.kill(LOST)
time.sleep(3)
cluster.start(AWAY)
time.sleep(2)
forced = call(
    "cluster", "force-recover", "--partition", 0, "--addr", addrs[AWAY], "--accept-data-loss"
)
need(cluster.children[NEW].poll() is None, "the new member ended")
if forced.returncode != 0:
    forced = call(
        "cluster", "force-recover", "--partition", 0, "--addr", addrs[NEW], "--accept-data-loss"
    )
need(forced.returncode == 0, f"no recovery at all: {forced.stderr}")
result = parse(forced.stdout)[0]
read = value(result["leader"])
verdict(
    read == ["new"],
    f"seq {saved} was saved on node {NEW}, which runs; the recovery went on from seq {result['seq']} "
    f"on node {addrs.index(result['leader'])}, and reads {read}",
)
