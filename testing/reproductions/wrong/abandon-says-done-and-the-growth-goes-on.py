"""`cluster add-replicas` meets a node whose enrolment is held, or fails, and another run follows.

If `--abandon` exits 0, the manual has the new nodes stopped and emptied, so the first must be alone
for good. A rerun in its place must wait for the growth. Name `held`, `failed` or `rerun` for one case.
"""

import subprocess
import sys

from rig import (
    TMP,
    call,
    cleanup,
    confirm,
    free_addrs,
    kill,
    need,
    parse,
    spawn,
    stop,
    verdict,
    within,
)


def play(case):
    addrs, dirs = free_addrs(3), [TMP / f"{case}{n}" for n in range(3)]

    def serve(n):
        dirs[n].mkdir(exist_ok=True)
        return spawn("serve", "--cluster", "c", "--listen", addrs[n], "--dir", dirs[n])

    def members():
        status = parse(call("cluster", "status", "--addr", addrs[0]).stdout)
        return len(status[0]["partitions"][0]["nodes"])

    def saves():
        return call("put", "--addr", addrs[0], "--shard", 0, "a", "b").returncode == 0

    nodes, topology = [serve(n) for n in range(3)], TMP / "topology.toml"
    topology.write_text(f'cluster = "c"\nreplicas = 1\nshards = 4\n[zones]\nz0 = ["{addrs[0]}"]\n')
    need(within(60, lambda: call("cluster", "init", topology).returncode == 0), "no cluster")

    # The store is idle, so the next manifest to get its name is the enrolment's.
    trace, how = TMP / f"{case}.trace", "error=EIO" if case == "failed" else "delay_enter=600s"
    argv = f"strace -fy -p {nodes[0].pid} -o {trace} -e renameat -e inject=renameat:{how}".split()
    fault = subprocess.Popen([*argv, "-P", dirs[0] / "manifests"], stderr=subprocess.PIPE)
    cleanup.callback(kill, fault)
    fault.stderr.readline()
    command = ("cluster", "add-replicas", "--addr", addrs[0])
    grow = (*command, f"z1={addrs[1]}", f"z2={addrs[2]}")
    first = spawn(*grow)
    need(within(60, lambda: ".manifest" in trace.read_text()), "the enrolment did not begin")
    if case == "failed":
        need(first.wait(), "the growth did not fail")
        stop(fault)
    else:
        kill(first)
    second = spawn(*(grow if case == "rerun" else (*command, "--abandon")))
    within(3, lambda: second.poll() is not None)
    stop(fault)
    code = second.wait()

    if case == "rerun":
        return None if code == 0 and members() == 3 else f"the rerun exits {code}"
    if code:  # The new nodes can come to vote first, and it then says so.
        return None if case == "held" and members() == 3 else f"{case}: --abandon exits {code}"
    need(within(60, saves), "the node saves nothing")
    stop(nodes[0])
    serve(0)
    confirm(addrs[0])
    need(within(60, saves), "the node does not start again")
    return (
        None if members() == 1 else f"{case}: --abandon exits 0, and {members()} nodes are members"
    )


faults = list(filter(None, map(play, sys.argv[1:] or ["held", "failed", "rerun"])))
verdict(not faults, "; ".join(faults) or "each second run told the truth")
