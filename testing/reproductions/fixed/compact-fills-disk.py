"""`compact` on a disk that is three quarters full should leave a node that takes puts. Needs root."""

import random
import time

from rig import call, fill, free_mib, lines, mount, run, serve, verdict, within

disk = mount("disk", "-t", "tmpfs", "-o", "size=1000m", "none")
node, addr = serve(disk / "store")
keys = list(range(45000))
fill(addr, keys, 4096)
deletes = (
    {"ops": [{"op": "delete", "shard": key % 4096, "key": f"k{key:07}"}]}
    for key in random.sample(keys, 4500)
)
run("apply", "--addr", addr, stdin=lines(deletes))
before = free_mib(disk)
print("compact:", call("compact", "--addr", addr).stderr.strip() or "succeeded")
time.sleep(1)
works = within(20, lambda: call("put", "--addr", addr, "--shard", 0, "a", "b").returncode == 0, 1)
print("delete:", call("delete", "--addr", addr, "--shard", 1, "k0000001").stderr.strip() or "saved")
verdict(
    works,
    f"{before} MiB free before compact and {free_mib(disk)} after; puts {'work' if works else 'are still refused 20 s later'}",
)
