"""A node starts after a power loss, and its disk then fails reads for three seconds. Once they work
again so must the shard, and `verify` must not name damage in a store that opens whole.

`control`: no read fails.
"""

import sys
import time

from device import Device

from rig import call, kill, lines, parse, put, run, serve, stop, system, verdict, within

from harness import disks, launch

disk = Device("disk", "256M")
store = disk.place / "store"


def save(addr: str, name: str) -> None:
    text = lines({"ops": [put(1, f"{name}{n}", "v" * 100)]} for n in range(100))
    run("apply", "--addr", addr, stdin=text)


def count(addr: str) -> int:
    return sum("key" in line for line in parse(call("dump", "--addr", addr).stdout))


node, addr = serve(store, "--shards", 4)
save(addr, "early")
stop(node)
node, addr = serve(store)
save(addr, "late")
kill(node)
loop = launch.system("findmnt", "-no", "SOURCE", disk.place).strip()
disks.shut_down(disk.place)
system("umount", disk.place)
system("mount", loop, disk.place)
(store / "logs" / "warm").write_text("so that the file system has its bitmaps in memory")
system("sync", "-f", store)
(store / "logs" / "warm").unlink()

node, addr = serve(store)
disk.reads = "work" if "control" in sys.argv else "fail"
time.sleep(3)
disk.reads = "work"
is_served = within(10, lambda: count(addr) == 200, 1)
why = call("dump", "--addr", addr).stderr
stop(node)
verify, aside = call("verify", "--dir", store).returncode, len(list(store.glob("*.aside")))
node, addr = serve(store)
verdict(
    is_served and not verify,
    f"{aside} set aside; verify exits {verify}; a restart has {count(addr)} of 200 keys; {why}",
)
