"""limits.md excuses only a first backup beneath a volume "which no table in sight lists". This one is
listed in a systemd mount unit, and is not mounted. With `control` it is in /etc/fstab. Needs root.
"""

from isolation import isolate

isolate()

import os
import sys
from pathlib import Path

from rig import TMP, call, run, system, verdict

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store, point = TMP / "store", TMP / "volume"
run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")
point.mkdir()
if "control" in sys.argv:
    (TMP / "fstab").write_text(f"LABEL=absent {point} ext4 nofail 0 2\n")
    system("mount", "--bind", TMP / "fstab", "/etc/fstab")
else:
    system("mount", "-t", "tmpfs", "none", units := Path("/etc/systemd/system"))
    name = str(point)[1:].replace("-", r"\x2d").replace("/", "-")
    (units / f"{name}.mount").write_text(f"[Mount]\nWhat=LABEL=absent\nWhere={point}\n")
backup = call("backup", "--dir", store, "--to", point / "p0")
is_beneath = (point / "p0").exists()
verdict(not is_beneath, f"it exits {backup.returncode}, and wrote beneath the volume: {is_beneath}")
