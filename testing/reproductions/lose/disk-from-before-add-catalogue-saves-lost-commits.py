"""Known fault K42. A node "catches up before it votes or answers, even if its disk is older than it
should be" (failures.md).

A lone node's volume has a snapshot from before `add-catalogue`. The node saves a commit, and the catalogue
notes it. The volume is rolled back in place, and the node starts beside a catalogue that is up. It must not
serve the old value. With `away` the catalogue is paused for the first seconds. With `control` the snapshot
is from after `add-catalogue`. With `growth` there is no catalogue: the node grows to three, and its two
peers are paused as it starts. Needs root.
"""

from isolation import isolate

isolate(network=True)

import signal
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
disks.make_image(image := TMP / "disk.img", "ext4", "400M")
device = launch.call(["losetup", "--find", "--show", image]).stdout.strip()
need(device, "no loop device")
cleanup.callback(launch.call, ["losetup", "--detach", device])
disk, (addr, *seats) = mount("disk", device), free_addrs(4)
at = "--addr", addr, "--shard", 1, "--timeout", "3s"


def start(folder: object, where: str):
    return spawn("serve", "--cluster=c", "--dir", folder, "--listen", where, "--memory=32MiB")


def snapshot() -> None:
    system("fsfreeze", "--freeze", disk)
    copied = launch.call(["cp", "--sparse=always", image, TMP / "snapshot.img"])
    system("fsfreeze", "--unfreeze", disk)
    need(copied.returncode == 0, copied.stderr)


def value(key: str) -> object:
    return (parse(call("get", *at, key).stdout) or [{}])[0].get("value")


node, catalogue = start(disk / "store", addr), [start(TMP / it, it) for it in seats]
(TMP / "topology.toml").write_text(topology({"a": [addr]}, cluster="c", replicas=1, shards=8))
run("cluster", "init", TMP / "topology.toml")
run("put", *at, "k", "old")
snapshot()
step, zones = ("add-replicas", "xy") if "growth" in sys.argv else ("add-catalogue", "xyz")
run("cluster", step, *(f"{z}={it}" for z, it in zip(zones, seats, strict=False)), "--addr", addr)
if "control" in sys.argv:
    time.sleep(3)
    snapshot()
run("put", *at, "k", "new")
time.sleep(4)  # A note takes about a second.
stop(node)
system("umount", disk)
system("dd", f"if={TMP / 'snapshot.img'}", f"of={device}", "bs=4M", "conv=fsync", "status=none")
system("mount", device, disk)

for it in catalogue * ("away" in sys.argv or "growth" in sys.argv):
    it.send_signal(signal.SIGSTOP)
node = start(disk / "store", addr)
found, is_saved = value("k"), call("put", *at, "later", "v").returncode == 0
for it in catalogue:
    it.send_signal(signal.SIGCONT)
is_stopped = within(30, lambda: value("k") != "old", 0.5)
print(call("cluster", "status", "--addr", addr).stdout)
verdict(
    found != "old",
    f"it gave {found!r}, and confirmed a commit: {is_saved}; stopped later: {is_stopped}",
)
