"""A node's own work never fills its disk, and dead space comes back by itself (P56, P57).

A service has sent 270,000 small commits under its own name, as `id` invites. From then on it sends
one now and then, and so does a short-lived client such as `shardroot put`. The store holds a few
keys. Its manifests must not fill a disk of 512 MiB. `compact --shard` only stands for the 2 s of
rest after which a checkpoint comes by itself; `slow` waits instead. With `control` the short-lived
clients are left out. With `alone` they are too, and the service writes to a different shard each
time. It needs root.
"""

import subprocess
import sys
import time

from rig import call, lines, mount, next_line, put, run, serve, spawn, stop, verdict

disk = mount("disk", "-t", "tmpfs", "-o", "size=512m", "tmpfs")
store = disk / "store"
node, addr = serve(store, "--shards", 4096)


def named(n):
    return {
        "id": {"client": "api-7", "n": n},
        "ops": [put(max(n - 270_000, 0) * 64 % 4096 if "alone" in sys.argv else 1, "k", str(n))],
    }


run("apply", "--addr", addr, stdin=lines(map(named, range(1, 270_001))))


def pages():
    return sum(p.stat().st_size for p in (store / "manifests").iterdir()) >> 20


# One long-lived client, as a service has.
service = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
for n in range(1, 71):
    service.stdin.write(lines([named(270_000 + n)]).encode()), service.stdin.flush()
    if "error" in next_line(service):
        break
    if not {"control", "alone"} & set(sys.argv):
        call("put", "--addr", addr, "--shard", 2, "k", "v")
    time.sleep(2.5) if "slow" in sys.argv else call("compact", "--addr", addr, "--shard", 4095)
time.sleep(5)
if "alone" not in sys.argv:  # there a compaction of all shards is a way out
    call("compact", "--addr", addr, "--purge")
time.sleep(10)
last = call("put", "--addr", addr, "--shard", 2, "k", "v")
stop(node)
node, addr = serve(store)
time.sleep(3)
keys = len(run("dump", "--addr", addr)) - 1
verdict(
    last.returncode == 0 and pages() < 100,
    f"after {n} rounds and a rest a put exits {last.returncode} {last.stderr[:45]}; after a restart {keys} keys have {pages()} MiB of manifests",
)
