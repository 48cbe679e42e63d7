"""`apply` should wait for its node, and not refuse its own lines. Here 200 single gets are followed
by lines of 500 gets each, and the node stalls for two seconds before those. With `control` the
single gets are left out.
"""

import signal
import subprocess
import sys
import threading
import time

from rig import TMP, lines, need, parse, serve, spawn, verdict, within

control = sys.argv[1:] == ["control"]
node, addr = serve(TMP / "store", "--shards", 8)


def get(key):
    return {"get": {"shard": 0, "key": key}}


wide = lines(
    {"reads": [get(f"user/{line}/{n:030}") for n in range(500)]} for line in range(1500)
).encode()
with (TMP / "results").open("wb") as results:
    apply = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=results)
if not control:
    apply.stdin.write(lines([get("k")] * 200).encode())
    apply.stdin.flush()
    need(
        within(20, lambda: (TMP / "results").read_text().count("\n") == 200),
        "the gets were not answered",
    )
time.sleep(1)
node.send_signal(signal.SIGSTOP)
threading.Timer(2, node.send_signal, [signal.SIGCONT]).start()
apply.stdin.write(wide)
apply.stdin.close()
apply.wait(120)
failed = [result for result in parse((TMP / "results").read_text()) if "error" in result]
verdict(
    not failed,
    f"apply exited {apply.returncode}, and {len(failed)} of 1500 wide lines failed: {failed[:1]}",
)
