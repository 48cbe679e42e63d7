"""A partition with a schedule should back up what it has saved, also if no commit has come since a
crash, a failover, or a restart after an expiry.
"""

import time

from rig import TMP, Cluster, call, kill, need, parse, run, serve, stop, verdict, within

PERIOD = 12


def schedule(name: str) -> tuple[object, ...]:
    (TMP / f"{name}-place").mkdir(exist_ok=True)
    return "--backup-to", TMP / f"{name}-place", "--backup-every", f"{PERIOD}s"


def backed_up(name: str) -> int:
    listed = parse(call("backup", "list", "--from", TMP / f"{name}-place" / "partition-0").stdout)
    return max((b["seq"] for b in listed if b["state"] == "complete"), default=-1)


def commit(name: str, addr: str) -> int:
    need(within(20, lambda: backed_up(name) == 0), "there was no first backup")
    return [run("put", "--addr", addr, "--shard", 1, f"m/{n}", "v")[0]["seq"] for n in range(5)][-1]


saved = {}
node, addr = serve(TMP / "crash", "--shards", 8, *schedule("crash"))
saved["crash"] = commit("crash", addr)
kill(node)
serve(TMP / "crash", *schedule("crash"))

cluster = Cluster(*schedule("failover")).form()
leader = cluster.leader()
saved["failover"] = commit("failover", cluster.addr)
cluster.kill(leader)
time.sleep(1)
cluster.start(leader)
need(within(30, cluster.healthy), "the cluster did not heal")

node, addr = serve(TMP / "expiry", "--shards", 8, *schedule("expiry"))
commit("expiry", addr)
saved["expiry"] = run("retention", "set", "--addr", addr, "--keys", "m/0", "--after", "2s")[0][
    "seq"
]
need(
    within(10, lambda: run("get", "--addr", addr, "--shard", 1, "m/0")[0]["value"] is None),
    "nothing expired",
)
stop(node)
serve(TMP / "expiry", *schedule("expiry"))

is_covered = within(
    5 * PERIOD, lambda: all(backed_up(name) >= seq for name, seq in saved.items()), 1
)
verdict(
    is_covered,
    "five periods later: "
    + "; ".join(
        f"after the {name}, seq {seq} is saved and {backed_up(name)} backed up"
        for name, seq in saved.items()
    ),
)
