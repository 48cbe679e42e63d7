"""Backups notice an absent volume "that they have used before" (backup.md). This one was used while a
mount unit named it, and is absent because that unit has been removed. With `control` it never had a
unit. Needs root.
"""

from isolation import isolate

isolate()

import os
import sys
from pathlib import Path

from rig import TMP, call, run, system, verdict, volume

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store, point = TMP / "store", volume("volume", "ext4", "100M")
run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")
system("mount", "-t", "tmpfs", "none", units := Path("/etc/systemd/system"))
unit = units / (str(point)[1:].replace("-", r"\x2d").replace("/", "-") + ".mount")
if "control" not in sys.argv:
    unit.write_text(f"[Mount]\nWhat=LABEL=backups\nWhere={point}\n")
run("backup", "--dir", store, "--to", point / "p0")
unit.unlink(missing_ok=True)
system("umount", point)
backup = call("backup", "--dir", store, "--to", point / "p0")
is_beneath = (point / "p0").exists()
verdict(not is_beneath, f"it exits {backup.returncode}, and wrote beneath the volume: {is_beneath}")
