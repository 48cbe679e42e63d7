"""A partition should come back by itself once its disks can be read again (P55, P65).

All three nodes start while reads of their directories' files fail with EIO, for 2 s, as when shared
storage is slow to return. A node that exits is started again, as by a supervisor. No byte is
changed. With `control`, each `member` file can be read all along. Needs strace.
"""

import signal
import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, kill, need, run, spawn, verdict, within

log = (TMP / "log").open("ab")
cluster = Cluster(stderr=log.fileno()).form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
cluster.stop(*cluster.nodes)

tracers = []
for n, dir in enumerate(cluster.dirs):
    held = ["sh", "-c", 'kill -STOP $$; exec "$@"', "-"]
    flags = ["--cluster", TMP.name, "--dir", dir, "--listen", cluster.addrs[n]]
    node = cluster.children[n] = spawn("serve", *flags, wrap=held, stderr=log)
    files = [it for it in dir.rglob("*") if it.is_file()]
    files = [it for it in files if it.name != "member" or "control" not in sys.argv]
    paths = [arg for file in files for arg in ("-P", str(file))]
    faults = ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    tracers.append(
        subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, *paths, f"-p{node.pid}"])
    )
    cleanup.callback(kill, tracers[-1])
time.sleep(1)
need(all(it.poll() is None for it in tracers), "the nodes could not be traced")
for node in cluster.children.values():
    node.send_signal(signal.SIGCONT)
time.sleep(2)
for tracer in tracers:
    tracer.terminate()
    tracer.wait()


def serves():
    cluster.start(*(n for n, node in cluster.children.items() if node.poll() is not None))
    return '"v"' in call("get", "--addr", cluster.addr, "--timeout", "1s", "--shard", 1, "k").stdout


began = time.monotonic()
if within(40, serves, 0.5):
    verdict(True, f"it serves {time.monotonic() - began:.0f} s after the disks work again")
said = call("get", "--addr", cluster.addr, "--timeout", "1s", "--shard", 1, "k").stderr
cluster.stop(0)
print("after a restart of one node by hand, it serves:", within(30, serves, 0.5))
verdict(False, f"40 s after the disks work again, with no node having exited: {said}")
