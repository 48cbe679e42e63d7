"""Backups notice an absent volume "that they have used before" (backup.md, 1136). This one was used
while /etc/fstab named it, and is absent because that line has been commented out. With `control` it
never had a line. Needs root.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, run, system, verdict, volume

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store, point, fstab = TMP / "store", volume("volume", "ext4", "100M"), TMP / "fstab"
run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")
line = f"LABEL=backups {point} ext4 defaults 0 2\n"
fstab.write_text("" if "control" in sys.argv else line)
system("mount", "--bind", fstab, "/etc/fstab")
run("backup", "--dir", store, "--to", point / "p0")
fstab.write_text(f"# {line}")
system("umount", point)
backup = call("backup", "--dir", store, "--to", point / "p0")
is_beneath = (point / "p0").exists()
verdict(not is_beneath, f"it exits {backup.returncode}, and wrote beneath the volume: {is_beneath}")
