"""A read should be answered by another copy when the leader's device holds it inside io_uring, also
while nobody commits. With `fail` the device fails it instead. Needs root, FUSE and io_uring.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from device import Device

from rig import Cluster, call, cleanup, fill, need, parse, run, verdict, within

PREAD = {"x86_64": "17", "aarch64": "67"}[os.uname().machine]
devices = [Device(f"disk{n}", "600M") for n in range(3)]
cluster = Cluster("--memory", "16MiB", dirs=[it.place / "store" for it in devices]).form()
fill(cluster.addr, list(range(400)), 8)
run("compact", "--addr", cluster.addr)
time.sleep(5)
need(within(30, cluster.healthy), "not healthy")
node, key = cluster.leader(), ("--shard", 1, "k0000009")
device, [expected] = devices[node], run("get", "--dir", cluster.dirs[node], *key)
for table in (cluster.dirs[node] / "tables").iterdir():
    with table.open() as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_in_pread(thread: Path) -> bool:
    with suppress(OSError):
        return (thread / "syscall").read_text().split()[0] == PREAD


cleanup.callback(device.release)
device.reads = "fail" if "fail" in sys.argv else "hang"
asking = ThreadPoolExecutor().submit(call, "get", "--addr", cluster.addr, "--timeout", "30s", *key)
need(within(10, lambda: device.spoiled, 0.001), "the read did not reach the device")
if device.reads == "hang":
    threads = Path(f"/proc/{cluster.children[node].pid}/task").iterdir()
    need(not any(map(is_in_pread, threads)), "a thread made the read, and not io_uring")
get = asking.result()
verdict(
    get.returncode == 0 and parse(get.stdout)[0]["value"] == expected["value"],
    f"a read with the default timeout gives {get.stderr.strip() or 'a value'}, after "
    f"{len(device.spoiled)} were made to {device.reads}; node {node} led, and now {cluster.leader()}",
)
