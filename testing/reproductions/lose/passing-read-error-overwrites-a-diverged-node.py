"""A node that holds saved commits which a forced recovery went on without "is not overwritten"
(failures.md).

Two machines go down, and a recovery is forced on the third, which had missed a commit. One of the
two comes back, so that the operator can copy that commit out. Its manifest gives EIO for its first
second, and no byte is changed. With `control` there is no error. Needs strace.
"""

import signal
import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, kill, need, run, spawn, verdict

SURVIVOR, BACK, LOST = range(3)
log = (TMP / "log").open("ab")
cluster = Cluster(stderr=log.fileno()).form()
own, dir = cluster.addrs[SURVIVOR], cluster.dirs[BACK]


def has_it():
    return '"missed"' in call("dump", "--dir", dir, "--allow-stale").stdout


cluster.stop(SURVIVOR)
run("put", "--addr", cluster.addr, "--shard", 1, "missed", "v")
time.sleep(4)
cluster.kill(BACK)
cluster.kill(LOST)
need(has_it(), "the node lacks the commit")
cluster.start(SURVIVOR)
time.sleep(2)
run("cluster", "force-recover", "--partition", 0, "--addr", own, "--accept-data-loss")
run("put", "--addr", own, "--shard", 1, "later", "v")

held = ["sh", "-c", 'kill -STOP $$; exec "$@"', "-"]
node = spawn(
    "serve",
    "--cluster",
    TMP.name,
    "--dir",
    dir,
    "--listen",
    cluster.addrs[BACK],
    wrap=held,
    stderr=log,
)
paths = [arg for file in (dir / "manifests").iterdir() for arg in ("-P", file)]
faults = [
    "-e",
    "trace=pread64",
    *["-e", "inject=pread64:error=EIO"] * ("control" not in sys.argv),
    *paths,
]
tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, f"-p{node.pid}"])
cleanup.callback(kill, tracer)
time.sleep(1)
need(tracer.poll() is None, "the node could not be traced")
node.send_signal(signal.SIGCONT)
time.sleep(1)
tracer.terminate()
time.sleep(8)
images = (TMP / "log").read_text().count("installed seq")
verdict(
    has_it(),
    f"the node took {images} images; its directory still has the commit: {has_it()}; {cluster.problems()[:1]}",
)
