"""`add-replicas` on a node that is in no cluster is interrupted, and run again at once (P70).

The node's syncs are held from the first run's request until the rerun has had 3 s. With `control` the
rerun comes once the node has its seat.
"""

import subprocess
import sys

from rig import TMP, call, cleanup, free_addrs, kill, need, run, serve, spawn, stop, verdict, within

node, addr = serve(TMP / "n0", "--shards", 4, "--fsync-delay", "100ms")
others = free_addrs(2)
for n, other in enumerate(others, 1):
    (TMP / f"n{n}").mkdir()
    spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", other)
    need(
        within(60, lambda: "refused" not in call("cluster", "status", "--addr", other).stderr),
        "down",
    )

trace = TMP / "trace"
argv = f"strace -f -p {node.pid} -o {trace} -e fdatasync -e inject=fdatasync:delay_enter=600s"
fault = subprocess.Popen(argv.split(), stderr=subprocess.PIPE)
cleanup.callback(kill, fault)
fault.stderr.readline()
grow = ("cluster", "add-replicas", "--addr", addr, f"z1={others[0]}", f"z2={others[1]}")
first = spawn(*grow)
need(within(60, lambda: "fdatasync" in trace.read_text()), "the node wrote nothing")
kill(first)
if "control" in sys.argv:
    stop(fault)
    need(within(60, lambda: call("cluster", "status", "--addr", addr).stdout), "it took no seat")
second = spawn(*grow, stderr=subprocess.PIPE, text=True)
within(3, lambda: second.poll() is not None)
stop(fault)
error = second.communicate()[1].strip()
need(second.returncode == 0 or "another cluster" in error, error)
run("put", "--addr", addr, "--shard", 0, "a", "b")
verdict(second.returncode == 0, f"the rerun exits {second.returncode}: {error[-70:]}")
