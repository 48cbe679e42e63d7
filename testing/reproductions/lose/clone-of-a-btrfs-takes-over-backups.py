"""A lone store's backups fork if the disks beneath its btrfs have changed (1086). A btrfs of two disks
is unmounted, and copies of both, which have other names, are mounted in its place. A restore must not
give the clone's data. With `control` the machine has rebooted in between. Needs root.
"""

from isolation import isolate

isolate()

import sys
import uuid

from rig import TMP, call, cleanup, launch, lines, mount, put, run, system, verdict


def attach(name: str) -> list[str]:
    found = [launch.call(["losetup", "-f", "--show", TMP / f"{name}{n}"]) for n in (0, 1)]
    devices = [it.stdout.strip() for it in found]
    for device in devices:
        cleanup.callback(launch.call, ["losetup", "-d", device])
    return devices


def save_and_back_up(devices: list[str], key: str) -> int:
    store = mount("data", "-o", f"device={devices[1]}", devices[0]) / "store"
    run("apply", "--dir", store, stdin=lines([{"ops": [put(1, key, "v")]}]))
    done = call("backup", "--dir", store, "--to", TMP / "place")
    system("umount", store.parent)
    return done.returncode


system("truncate", "-s", "400M", TMP / "original0", TMP / "original1")
system("mkfs.btrfs", "-q", "-d", "raid1", "-m", "raid1", *(original := attach("original")))
exits = [save_and_back_up(original, "original")]
for n in (0, 1):
    system("cp", "--sparse=always", TMP / f"original{n}", TMP / f"clone{n}")
if "control" in sys.argv:
    (boot := TMP / "boot_id").write_text(f"{uuid.uuid4()}\n")
    system("mount", "--bind", boot, "/proc/sys/kernel/random/boot_id")
exits.append(save_and_back_up(attach("clone"), "clone"))
if call("restore", "--from", TMP / "place", "--dir", TMP / "look").returncode:
    verdict(exits == [0, 1], f"the backups exit {exits}, and a restore does not choose")
keys = [it["key"] for it in run("dump", "--dir", TMP / "look")[1:] if "key" in it]
verdict("clone" not in keys, f"the backups exit {exits}, and a restore gives {keys}")
