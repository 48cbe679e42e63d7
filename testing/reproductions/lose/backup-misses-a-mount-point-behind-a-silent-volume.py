"""`backup` should not start a place beneath a volume in /etc/fstab that is not mounted. Needs root.

The table names the mount point through a link on another volume, and nothing says where that leads:
`realpath` never answers, as on a volume that hangs. With `control` it does.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, lines, mount, put, run, system, verdict

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store, point, silent = TMP / "store", TMP / "point", TMP / "realpath"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
point.mkdir()
link = mount("other", "-t", "tmpfs", "volume") / "link"
link.symlink_to(point)
(TMP / "fstab").write_text(f"LABEL=absent {link} ext4 nofail 0 2\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
if "control" not in sys.argv:
    silent.write_text("#!/bin/sh\nexec sleep 60\n")
    silent.chmod(0o755)
    os.environ["PATH"] = f"{TMP}:{os.environ['PATH']}"
backup = call("backup", "--dir", store, "--to", point / "p0")
is_refused = "volume is mounted" in backup.stderr and not any(point.iterdir())
verdict(is_refused, f"with the volume absent, backup exits {backup.returncode} {backup.stderr}")
