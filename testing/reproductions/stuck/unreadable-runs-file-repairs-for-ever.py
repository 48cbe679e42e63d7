"""One bad sector on one of three copies should need no operator (bug 54).

A lone node grows to three. Then reads of its small file `runs` give EIO, and a dump is asked for
every second. The fault is lifted if the node removes or replaces the file. With `control` the
file's bytes are wrong instead. Needs strace.
"""

import subprocess
import sys
import time

from rig import (
    TMP,
    call,
    cleanup,
    fill,
    free_addrs,
    kill,
    run,
    spawn,
    verdict,
)

addrs, store, log = free_addrs(3), TMP / "store", (TMP / "log").open("ab")
everyone = ",".join(addrs)
node = spawn(
    "serve", "--dir", store, "--listen", addrs[0], "--shards", 8, "--scrub-period", "2s", stderr=log
)
fill(addrs[0], list(range(50)), 8)
# As release 0.3.0 left it.
(store / "runs").write_bytes(b"x" * 40)
if "lone" not in sys.argv:
    for n in (1, 2):
        spawn(
            "serve", "--cluster", TMP.name, "--dir", TMP / f"n{n}", "--listen", addrs[n], stderr=log
        )
    time.sleep(1)
    run("cluster", "add-replicas", "--addr", addrs[0], f"z1={addrs[1]}", f"z2={addrs[2]}")
images = (TMP / "log").read_text().count("installed seq")

inode, tracer = (store / "runs").stat().st_ino, None
if "control" in sys.argv:
    (store / "runs").write_bytes(b"x" * 30)
else:
    faults = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO", "-P", store / "runs"]
    tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, f"-p{node.pid}"])
    cleanup.callback(kill, tracer)
time.sleep(1)
errors, sick = [], 0
for _ in range(25):
    if tracer and not ((store / "runs").exists() and (store / "runs").stat().st_ino == inode):
        tracer.terminate()
    call("put", "--addr", addrs[0], "--shard", 1, "k", "v")
    errors.append(
        call("dump", "--addr", addrs[0], "--follower-reads", "--timeout", "3s").stderr[-150:]
    )
    sick += call("cluster", "status", "--addr", addrs[0], "--check").returncode != 0
    time.sleep(1)
images = (TMP / "log").read_text().count("installed seq") - images
verdict(
    images <= 1 and not errors[-1],
    f"in 25 s the node took {images} images; {sick} of 25 checks and {sum(map(bool, errors))} dumps failed {errors[-1]}",
)
