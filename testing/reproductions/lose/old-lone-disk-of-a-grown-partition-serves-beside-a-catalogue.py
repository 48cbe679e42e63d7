"""A lone disk from before `add-catalogue` must not serve beside a catalogue that is up (1714, 1895).

lone-nodes.md excuses that only if its peers and the catalogue "are all down". Here the cluster gets a
catalogue, and its partition then grows to three. All three go down, and the first comes back first, with its
volume rolled back. The catalogue runs throughout. With `control` the partition has not grown. Needs root.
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
    kill,
    mount,
    need,
    parse,
    run,
    spawn,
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
disk, (addr, x, y, *seats) = mount("disk", device), free_addrs(6)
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
run("cluster", "add-catalogue", *map("=".join, zip("xyz", seats, strict=True)), "--addr", addr)
peers = [] if "control" in sys.argv else [start(TMP / it, it) for it in (x, y)]
if peers:
    run("cluster", "add-replicas", f"x={x}", f"y={y}", "--addr", addr)
run("put", *at, "k", "new")
time.sleep(4)  # A note takes about a second.
for it in peers:
    kill(it)
for _ in range(3):  # The catalogue's ordinary gossip may call it by chance.
    kill(node)
    system("umount", disk)
    system("dd", f"if={TMP / 'snapshot.img'}", f"of={device}", "bs=4M", "conv=fsync", "status=none")
    system("mount", device, disk)
    node = start(disk / "store", addr)
    if (found := value("k")) == "old":
        break
is_saved, later = call("put", *at, "later", "v").returncode == 0, ""
if peers and is_saved:
    peers = [start(TMP / it, it) for it in (x, y)]
    within(15, lambda: node.poll() is not None)
    later = f" Once its peers were back, which lack that commit, it exited with {node.poll()}"
verdict(found != "old", f"it gave {found!r}, and confirmed a commit: {is_saved}.{later}")
