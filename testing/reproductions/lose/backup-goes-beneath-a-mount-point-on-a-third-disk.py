"""Known fault K64. A backup that says that it is made must be on its volume (backup.md).

The volume's mount point is on a third file system, as beneath a separate /srv. It is in /etc/fstab, and
has had a backup. The volume is then not mounted, and the next backup is made. Once it is mounted again,
a restore must have what that backup had. With `schedule` a new node makes the backups, and begins
without the volume. With `control` the destination is a folder in the volume. Needs root.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, mount, need, parse, run, serve, stop, system, verdict, within

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
os.environ["HOME"] = str(TMP / "home")
(TMP / "home").mkdir()
store, volume = TMP / "store", mount("volume", "-t", "tmpfs", "volume")
(point := mount("srv", "-t", "tmpfs", "srv") / "backups").mkdir()
(TMP / "fstab").write_text(f"LABEL=backups {point} ext4 nofail 0 2\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
mount("srv/backups", "--bind", volume)
(place := point / ("prod" if "control" in sys.argv else "")).mkdir(exist_ok=True)
is_scheduled = "schedule" in sys.argv
own = place / "partition-0" if is_scheduled else place


def save(value: str) -> bool:
    """Whether a backup of that value was made."""
    schedule = ("--backup-to", place, "--backup-every", "1s") * is_scheduled
    node, addr = serve(store, "--shards", 8, "--memory", "32MiB", *schedule)
    seq = run("put", "--addr", addr, "--shard", 0, "k", value)[0]["seq"]
    if is_scheduled:
        listed = lambda: parse(call("backup", "list", "--from", own).stdout)  # noqa: E731
        is_made = within(15, lambda: any(it.get("seq") == seq for it in listed()), 0.3)
    stop(node)
    return is_made if is_scheduled else not call("backup", "--dir", store, "--to", place).returncode


need(is_scheduled or save("old"), "no first backup")
system("umount", point)
is_made = save("new")
system("mount", "--bind", volume, point)
found = None
if not call("restore", "--from", own, "--dir", TMP / "restored").returncode:
    found = run("get", "--dir", TMP / "restored", "--shard", 0, "k")[0]["value"]
verdict(
    not is_made or found == "new",
    f"a backup of 'new' was made: {is_made}; a restore gives {found!r}",
)
