"""`backup` should not start a place beneath a volume in /etc/fstab that is not mounted. Needs root.

The backup is given a folder that the empty mount point is bound onto, by a `bind` line of the table
or as a container's volume is. With `control` it is given the mount point itself.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, mount, run, system, verdict

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store, point = TMP / "store", TMP / "volume"
run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")
point.mkdir()
bound = mount("bound", "--bind", point)
(TMP / "fstab").write_text(f"LABEL=absent {point} ext4 nofail 0 2\n{point} {bound} none bind 0 0\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
backup = call("backup", "--dir", store, "--to", (point if "control" in sys.argv else bound) / "p0")
is_beneath = (point / "p0").exists()
verdict(not is_beneath, f"it exits {backup.returncode}, and wrote beneath the volume: {is_beneath}")
