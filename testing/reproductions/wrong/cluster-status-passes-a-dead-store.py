"""`cluster status --check` should fail when a lone partition's node has lost a file of its store
and answers nothing.

One shard log is removed under the running node. The control stops the node in place of that, which
the check does report.
"""

import sys
import time

from rig import TMP, call, free_addrs, need, parse, run, spawn, stop, verdict

control = sys.argv[1:] == ["control"]
[addr] = free_addrs(1)
store = TMP / "store"
node = spawn("serve", "--cluster", "c", "--dir", store, "--listen", addr)
[other] = set(free_addrs(2)[:1]) - {addr} or free_addrs(1)
spawn("serve", "--cluster", "c", "--dir", TMP / "other", "--listen", other)
(TMP / "topology.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}", "{other}"]\n'
    f'[[partition]]\nnodes = ["{addr}"]\n'
)
run("cluster", "init", TMP / "topology.toml")
run("put", "--addr", addr, "--shard", 1, "k", "v")
need(
    call("cluster", "status", "--addr", other, "--check").returncode == 0,
    "the cluster was not healthy at first",
)

if control:
    stop(node)
else:
    next((store / "logs").iterdir()).unlink()
time.sleep(5)
target = ["--addr", other, "--partition", 0, "--timeout", "2s", "--shard", 2]
need(
    call("put", *target, "k", "v").returncode and call("get", *target, "k").returncode,
    "the partition still answers",
)
check = call("cluster", "status", "--addr", other, "--check")
[report] = parse(check.stdout)
role = report["partitions"][0]["nodes"][0]["role"]
verdict(
    check.returncode != 0,
    f"partition 0 takes no put and no get; `cluster status --check` exits {check.returncode} "
    f"with healthy={report['healthy']}, {len(report['problems'])} problems and the role {role}",
)
