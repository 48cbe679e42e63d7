"""With the volume in "a mount unit", backups refuse to start beneath it (backup.md, 1137). A package has
installed this unit, and enabled it in its own folder. With `control` the link is in /etc. Needs root.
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
system("mount", "-t", "tmpfs", "none", "/run")
Path("/run/systemd/system").mkdir(parents=True)  # As systemd does when it starts.
name = str(point)[1:].replace("-", r"\x2d").replace("/", "-") + ".mount"
unit = packaged / name
unit.write_text(f"[Mount]\nWhat=LABEL=absent\nWhere={point}\n")
(wants := (local if "control" in sys.argv else packaged) / "local-fs.target.wants").mkdir()
(wants / name).symlink_to(unit)
backup = call("backup", "--dir", store, "--to", point / "p0")
is_beneath = (point / "p0").exists()
verdict(not is_beneath, f"it exits {backup.returncode}, and wrote beneath the volume: {is_beneath}")
