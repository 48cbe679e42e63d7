"""A restore should not give a block-level clone's data, though the clone backs up before its original
does again. Here it boots on a machine that, like the original's, shows no serial number. With
`control` the original itself reboots, on a disk with a name, and must go on. Needs root.
"""

from isolation import isolate

isolate()

import sys
import uuid
from pathlib import Path

from rig import TMP, call, lines, mount, put, run, system, verdict, volume

is_control = "control" in sys.argv
place, original, clone = TMP / "place", TMP / "original.img", TMP / "clone.img"
store = volume("data", "ext4", "300M", image=original) / "store"


def back_up(*flags: str) -> int:
    names = [it for it in ("/sys/dev/block", "/sys/class/dmi") if Path(it).exists()]
    for folder in (hidden := [] if is_control else names):
        system("mount", "-t", "tmpfs", "none", folder)
    done = call("backup", "--dir", store, "--to", place, *flags)
    for folder in hidden:
        system("umount", folder)
    return done.returncode


def restored(source: Path) -> list[str] | None:
    if call("restore", "--from", source, "--dir", into := TMP / str(uuid.uuid4())).returncode:
        return None
    return [entry["key"] for entry in run("dump", "--dir", into)[1:]]


run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
exits = [back_up()]
system("umount", store.parent)
system("cp", "--sparse=always", original, clone)
(boot := TMP / "boot_id").write_text(f"{uuid.uuid4()}\n")
system("mount", "--bind", boot, "/proc/sys/kernel/random/boot_id")
mount("data", "-o", "loop", original if is_control else clone)
run("put", "--dir", store, "--shard", 1, "later", "v")
exits.append(back_up())
keys = [restored(place), restored(place / "fork-1")]
exits += [back_up("--take-over"), back_up()]
keys.append(restored(place))
both = ["first", "later"]
verdict(
    (exits, keys)
    == (([0, 0, 0, 0], [both, None, both]) if is_control else ([0, 1, 0, 0], [None, both, both])),
    f"the backups exit {exits}. A plain restore, the fork's and one after --take-over have {keys}",
)
