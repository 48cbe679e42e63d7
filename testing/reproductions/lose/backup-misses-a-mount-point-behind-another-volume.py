"""`backup` should not start a place beneath a volume in /etc/fstab that is not mounted. Needs root.

The table names the mount point through a link that lies on another volume, and the backup is given
the mount point's real path. With `control` the table has that path too.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, lines, mount, put, run, system, verdict

os.environ["XDG_STATE_HOME"] = str(TMP / "state")
store, point = TMP / "store", TMP / "point"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
point.mkdir()
link = mount("other", "-t", "tmpfs", "volume") / "link"
link.symlink_to(point)
named = point if "control" in sys.argv else link
(TMP / "fstab").write_text(f"LABEL=absent {named} ext4 nofail 0 2\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
backup = call("backup", "--dir", store, "--to", point / "p0")
is_refused = "no volume is mounted" in backup.stderr and not any(point.iterdir())
verdict(is_refused, f"with the volume absent, backup exits {backup.returncode} {backup.stderr}")
