"""A disk from before `add-catalogue` is noticed if "the catalogue calls in the two seconds for which it
listens", and serves old data only "if they are all down" (lone-nodes.md).

Two lone partitions. Partition 1's volume has a snapshot from before `add-catalogue`, saves a commit, and is
rolled back in place. It starts while all three nodes of the catalogue are up, and partition 0 is down. It must
not serve the old value. With `control` partition 0 stays up. With `moved` nothing is down: partition 0 has
grown to three, and its first machine has been replaced. Gossip may come in time by chance, so it tries thrice.
Needs root.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import (
    TMP,
    call,
    cleanup,
    free_addrs,
    mount,
    need,
    parse,
    run,
    spawn,
    stop,
    system,
    topology,
    verdict,
    within,
)

from harness import disks, launch

system("ip", "link", "set", "lo", "up")
disks.make_image(image := TMP / "disk.img", "ext4", "150M")
device = launch.call(["losetup", "--find", "--show", image]).stdout.strip()
need(device, "no loop device")
cleanup.callback(launch.call, ["losetup", "--detach", device])
disk, (first, addr, *seats) = mount("disk", device), free_addrs(5)
at = "--addr", addr, "--partition", 1, "--shard", 1, "--timeout", "3s"


def start(folder: object, where: str):
    return spawn("serve", "--cluster=c", "--dir", folder, "--listen", where, "--memory=32MiB")


def snapshot() -> None:
    system("fsfreeze", "--freeze", disk)
    copied = launch.call(["cp", "--sparse=always", image, TMP / "snapshot.img"])
    system("fsfreeze", "--unfreeze", disk)
    need(copied.returncode == 0, copied.stderr)


def value(key: str) -> object:
    return (parse(call("get", *at, key).stdout) or [{}])[0].get("value")


zero, node = start(TMP / "zero", first), start(disk / "store", addr)
catalogue = [start(TMP / it, it) for it in seats]
(TMP / "topology.toml").write_text(
    topology({"a": [first, addr]}, [[first], [addr]], cluster="c", replicas=1, shards=8)
)
run("cluster", "init", TMP / "topology.toml")
run("put", *at, "k", "old")
snapshot()
run(
    "cluster",
    "add-catalogue",
    *(f"{z}={it}" for z, it in zip("xyz", seats, strict=False)),
    "--addr",
    addr,
)
run("put", *at, "k", "new")
if "moved" in sys.argv:
    new = free_addrs(3)
    others = [start(TMP / it, it) for it in new]
    run("cluster", "add-replicas", f"b={new[0]}", f"c={new[1]}", "--addr", first)
    run("cluster", "replace", first, new[2], "--addr", new[0])
time.sleep(4)  # A note takes about a second.
need(
    within(30, lambda: not call("cluster", "status", "--check", "--addr", seats[0]).returncode),
    "not healthy",
)
if "control" not in sys.argv:
    stop(zero)
for _ in range(3):
    stop(node)
    system("umount", disk)
    system("dd", f"if={TMP / 'snapshot.img'}", f"of={device}", "bs=4M", "conv=fsync", "status=none")
    system("mount", device, disk)
    node = start(disk / "store", addr)
    if (found := value("k")) == "old":
        break
is_saved = found == "old" and call("put", *at, "later", "v").returncode == 0
need(all(it.poll() is None for it in catalogue), "the catalogue is down")
is_stopped = within(60, lambda: value("k") != "old", 0.5)
print(call("cluster", "status", "--addr", seats[0]).stdout[:900])
verdict(
    found != "old",
    f"it gave {found!r}, and confirmed a commit: {is_saved}; stopped later: {is_stopped}",
)
