"""A disk gives errors for a moment while a table is written. Later a value is deleted and purged.

The purge must not exit 0 while a file has the value. With `control` the moment's errors spare the
removal of files. With `cluster` it is one follower of three.
"""

import base64
import os
import shutil
import subprocess
import sys
import time

from rig import (
    TMP,
    Cluster,
    call,
    cleanup,
    kill,
    lines,
    need,
    put,
    run,
    serve,
    stop,
    verdict,
    within,
)

need(shutil.which("strace"), "this needs strace")
secret = os.urandom(48)
if "cluster" in sys.argv:
    cluster = Cluster().form()
    follower = (cluster.leader() + 1) % 3
    node, addr, store = cluster.children[follower], cluster.addr, cluster.dirs[follower]
else:
    store = TMP / "store"
    node, addr = serve(store, "--shards", 8)
value = base64.b64encode(secret + os.urandom(1000)).decode()
ops = [{"op": "put", "shard": 1, "key": "card", "value_base64": value}, put(1, "other", "stays")]
run("apply", "--addr", addr, stdin=lines([{"ops": ops}]))
time.sleep(3)

calls = "fdatasync,fsync" + ("" if "control" in sys.argv else ",unlinkat")
argv = ["strace", "-f", "-p", node.pid, "-o", TMP / "trace", "-e", f"trace={calls}"]
argv += ["-e", f"inject={calls}:error=EIO"]
fault = subprocess.Popen(list(map(str, argv)), stderr=subprocess.PIPE)
cleanup.callback(kill, fault)
fault.stderr.readline()
call("compact", "--addr", addr, wrap=("timeout", 2))  # any flush or merge will do
stop(fault)
need("INJECTED" in (TMP / "trace").read_text(), "no call failed")

time.sleep(5)
run("delete", "--addr", addr, "--shard", 1, "card")


def purges():
    return call("compact", "--purge", "--addr", addr).returncode == 0


need(within(30, purges, 1), "no purge succeeded")
time.sleep(12)
need(purges(), "a second purge failed")
files = [it for it in store.rglob("*") if it.is_file() and secret in it.read_bytes()]
names = [str(it.relative_to(store)) for it in files]
verdict(not files, f"after two purges that exited 0, the value is in {names or 'no file'}")
