"""With the volume in "a mount unit", backups refuse to start beneath it (backup.md, 1117). This unit
lies outside /etc, as a package's does, and is enabled by a link in `local-fs.target.wants`. With
`control` it lies in /etc/systemd/system. Needs root.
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
system("mount", "-t", "tmpfs", "none", local := Path("/etc/systemd/system"))
system("mount", "-t", "tmpfs", "none", packaged := Path("/usr/lib/systemd/system"))
name = str(point)[1:].replace("-", r"\x2d").replace("/", "-") + ".mount"
unit = (local if "control" in sys.argv else packaged) / name
unit.write_text(f"[Mount]\nWhat=LABEL=absent\nWhere={point}\n")
(wants := local / "local-fs.target.wants").mkdir()
(wants / name).symlink_to(unit)
backup = call("backup", "--dir", store, "--to", point / "p0")
is_beneath = (point / "p0").exists()
verdict(not is_beneath, f"it exits {backup.returncode}, and wrote beneath the volume: {is_beneath}")
