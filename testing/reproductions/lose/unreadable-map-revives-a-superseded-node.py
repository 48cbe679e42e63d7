"""A node that has heard that its partition was created again should never serve again (P71), also
if it cannot read its map.

A partition of one is recreated elsewhere. The old node returns, hears of it, and exits. At its next
start, reads of `map` and `map.spare` give EIO for a second. If it exits, it is started once more.
All other nodes run. With `control` only `map` fails. Needs strace.
"""

import shutil
import signal
import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, kill, need, parse, run, spawn, verdict, within

OLD, NEW = 3, 4
cluster = Cluster(spares=2).form()
old, new, dir = cluster.addrs[OLD], cluster.addrs[NEW], cluster.dirs[OLD]


def ask(verb, addr, *rest):
    return parse(
        call(verb, "--addr", addr, "--partition", 1, "--timeout", "2s", "--shard", 1, *rest).stdout
    )


run("cluster", "add-partition", f"z0={old}", "--shards", 8, "--addr", cluster.addr)
need(ask("put", cluster.addr, "k", "old"), "no commit")
cluster.stop(OLD)
shutil.copytree(dir, cluster.dirs[NEW], ignore=shutil.ignore_patterns("member"), dirs_exist_ok=True)
run("cluster", "add-partition", "--recreate", 1, f"z0={new}", "--addr", cluster.addr)
need(ask("put", cluster.addr, "k", "new"), "no commit")
cluster.start(OLD)
need(within(30, lambda: cluster.children[OLD].poll() is not None), "the old node did not hear")

held = ["sh", "-c", 'kill -STOP $$; exec "$@"', "-"]
node = spawn("serve", "--cluster", TMP.name, "--dir", dir, "--listen", old, wrap=held)
paths = ["-P", dir / "map"] + ["-P", dir / "map.spare"] * ("control" not in sys.argv)
faults = ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO", *paths]
tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, f"-p{node.pid}"])
cleanup.callback(kill, tracer)
time.sleep(1)
need(tracer.poll() is None, "the node could not be traced")
node.send_signal(signal.SIGCONT)
time.sleep(1)
tracer.terminate()
if node.poll() is not None:
    cluster.start(OLD)
    node = cluster.children[OLD]
stops = within(30, lambda: node.poll() is not None)
read, saved = ([], []) if stops else (ask("get", old, "k"), ask("put", old, "lost", "v"))
values = [it.get("value") for it in read]
verdict(
    values != ["old"],
    f"the old node stops within 30 s: {stops}; a new client there reads {values}, and saves {[it.get('seq') for it in saved]}; "
    f"the partition has {[it.get('value') for key in ('k', 'lost') for it in ask('get', new, key)]}",
)
