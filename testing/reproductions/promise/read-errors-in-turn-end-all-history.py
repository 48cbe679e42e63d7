"""Read errors that pass, and change no byte, should not take the feed's history (P34, P39, bug
293).

Three times, the leader's tables give EIO for 1.5 s, and the partition is healthy in between. A
`get` meets each error. A consumer then resumes from a cursor that is under a minute old. With
`control` all three have their errors at the same time. Needs strace.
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


def outage(nodes, key):
    faults = ["-e", "trace=pread64,preadv2", "-e", "inject=pread64,preadv2:error=EIO"]
    tracers = []
    for n in nodes:
        tables = [arg for file in (cluster.dirs[n] / "tables").iterdir() for arg in ("-P", file)]
        tracers.append(
            subprocess.Popen(
                ["strace", "-fqq", "-o/dev/null", *faults, *tables, f"-p{cluster.children[n].pid}"]
            )
        )
        cleanup.callback(kill, tracers[-1])
    time.sleep(0.5)
    call("get", "--addr", cluster.addr, "--timeout", "500ms", "--shard", key % 8, f"k{key:07}")
    time.sleep(1)
    for tracer in tracers:
        need(tracer.poll() is None, "a node could not be traced")
        tracer.terminate()
    time.sleep(3)
    need(within(40, cluster.healthy, 0.5), "the partition did not heal")


need(feed().returncode == 0, "no history to begin with")
if "control" in sys.argv:
    outage(cluster.nodes, 9)
else:
    for turn in range(3):  # The leader answers the `get`, and hands over for its repair.
        outage([cluster.leader()], 9 + turn)
images, done = (TMP / "log").read_text().count("installed seq"), feed()
changes = sum("ops" in it for it in parse(done.stdout))
verdict(
    changes == 50,
    f"{images} nodes took an image; the feed gave {changes} of 50 commits {done.stderr}",
)
