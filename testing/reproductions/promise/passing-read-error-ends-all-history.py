"""A read error that passes, and changes no byte, should not take the change feed's history (P34,
P39).

The three nodes' tables give EIO for under 2 s, as on shared storage, and one `get` meets that. A
consumer then resumes from a cursor that is seconds old. With `control` there is no such `get`.
Needs strace.
"""

import subprocess
import sys
import time

from rig import (
    TMP,
    Cluster,
    call,
    cleanup,
    fill,
    forbid_io_uring,
    kill,
    need,
    parse,
    run,
    verdict,
    within,
)

log = (TMP / "log").open("ab")
forbid_io_uring()
cluster = Cluster(stderr=log.fileno()).form()
fill(cluster.addr, list(range(100)), 8)
run("compact", "--addr", cluster.addr)
time.sleep(12)  # until background work has stopped reading


def feed():
    return call("watch", "--addr", cluster.addr, "--from", 50, "--until", 100)


def tables(n):
    return [arg for file in (cluster.dirs[n] / "tables").iterdir() for arg in ("-P", str(file))]


need(feed().returncode == 0, "no history to begin with")
faults = ["-e", "trace=pread64,preadv2", "-e", "inject=pread64,preadv2:error=EIO"]
tracers = [
    subprocess.Popen(
        ["strace", "-fqq", "-o/dev/null", *faults, *tables(n), f"-p{cluster.children[n].pid}"]
    )
    for n in cluster.nodes
]
for tracer in tracers:
    cleanup.callback(kill, tracer)
time.sleep(1)
if "control" not in sys.argv:
    call("get", "--addr", cluster.addr, "--timeout", "500ms", "--shard", 1, "k0000009")
for tracer in tracers:
    need(tracer.poll() is None, "a node could not be traced")
    tracer.terminate()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
time.sleep(10)
need(within(40, cluster.healthy, 0.5), "the partition did not heal")
images, done = (TMP / "log").read_text().count("installed seq"), feed()
changes = sum("ops" in it for it in parse(done.stdout))
verdict(
    done.returncode == 0 and changes == 50,
    f"{images} nodes took an image; the feed gave {changes} of 50 commits {done.stderr}",
)
