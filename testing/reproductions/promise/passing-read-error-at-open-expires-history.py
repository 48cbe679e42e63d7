"""A read error that passes, and changes no byte, should not take history (P34, P39, bug 293).

A node restarts while the older segments of its commit log give EIO for 2 s. The newest can be read,
as it would be from the page cache. A consumer then resumes from a cursor that is seconds old. With
`control` there is no error. Needs strace.
"""

import signal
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
    need,
    parse,
    serve,
    spawn,
    stop,
    verdict,
    within,
)

store, [addr] = TMP / "store", free_addrs(1)
flags = ["--history", "1GiB"]
node, _ = serve(store, "--shards", 8, *flags, listen=addr)


def segments():
    return sorted((store / "commits").iterdir())


def feed():
    return call("watch", "--addr", addr, "--from", 5, "--until", 15)


def write_until(count):
    for _ in range(3000):
        if len(segments()) >= count:
            return
        fill(addr, [0], 8)
    need(False, "the log did not grow")


first = segments()
write_until(len(first) + 4)
for _ in range(20):
    fill(addr, [0], 8)
time.sleep(3)
need(feed().returncode == 0, "no history to begin with")
stop(node)
before, old = segments(), segments()[:3]

log = (TMP / "log").open("ab")
held = ["sh", "-c", 'kill -STOP $$; exec "$@"', "-"]
args = ["serve", "--dir", store, "--listen", addr, *flags]
node = spawn(*args, wrap=held, stderr=log)
faults = ["-e", "trace=pread64", *["-e", "inject=pread64:error=EIO"] * ("control" not in sys.argv)]
paths = [arg for file in old for arg in ("-P", file)]
tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, *paths, f"-p{node.pid}"])
cleanup.callback(kill, tracer)
time.sleep(1)
need(tracer.poll() is None, "the node could not be traced")
node.send_signal(signal.SIGCONT)
time.sleep(2)
tracer.terminate()
time.sleep(0.5)
if node.poll() is not None:  # Refusing to open is fine.
    node = spawn(*args, stderr=log)
need(
    within(10, lambda: call("put", "--addr", addr, "--shard", 1, "k", "v").returncode == 0),
    "no commit",
)
time.sleep(5)
done, gone = feed(), [it.name for it in before if not it.exists()]
changes = sum("ops" in it for it in parse(done.stdout))
print((TMP / "log").read_text()[-600:], file=sys.stderr)
verdict(
    changes == 10,
    f"{len(gone)} of {len(before)} segments were deleted; the feed gave {changes} of 10 commits {done.stderr}",
)
