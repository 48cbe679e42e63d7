"""A pinned reader outlasts compaction and restarts (P48), and a read error that passes costs
nothing (bug 293).

A slow `dump --dir` has pinned a root, and the node has compacted since. The node restarts while the
pinned manifest gives EIO for 2 s. With `control` there is no error. Needs strace.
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
    run,
    serve,
    spawn,
    stop,
    verdict,
    within,
)

store, [addr], keys = TMP / "store", free_addrs(1), list(range(600))
node, _ = serve(store, "--shards", 64, "--history", "0", listen=addr)
fill(addr, keys, 64)
run("compact", "--addr", addr)
time.sleep(3)
pinned = [it for it in (store / "manifests").iterdir() if "pages" not in it.name]
dump = spawn("dump", "--dir", store, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
first = dump.stdout.readline()
fill(addr, keys, 64)
run("compact", "--addr", addr)
stop(node)
need(all(it.exists() for it in pinned), "the dump pinned nothing")

args = ["serve", "--dir", store, "--listen", addr, "--history", "0"]
node = spawn(*args, wrap=["sh", "-c", 'kill -STOP $$; exec "$@"', "-"])
faults = ["-e", "trace=pread64", *["-e", "inject=pread64:error=EIO"] * ("control" not in sys.argv)]
paths = [arg for file in pinned for arg in ("-P", file)]
tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, *paths, f"-p{node.pid}"])
cleanup.callback(kill, tracer)
time.sleep(1)
need(tracer.poll() is None, "the node could not be traced")
node.send_signal(signal.SIGCONT)
time.sleep(2)
tracer.terminate()
time.sleep(0.5)
if node.poll() is not None:  # Refusing to open is fine.
    node = spawn(*args)
need(
    within(10, lambda: call("put", "--addr", addr, "--shard", 1, "k", "v").returncode == 0),
    "no commit",
)
time.sleep(4)
is_kept = all(it.exists() for it in pinned)
rows = sum("key" in it for it in parse((first + dump.stdout.read()).decode()))
verdict(
    dump.wait() == 0 and rows == len(keys),
    f"manifest kept: {is_kept}; the dump gave {rows} of {len(keys)} keys {dump.stderr.read().decode()}",
)
