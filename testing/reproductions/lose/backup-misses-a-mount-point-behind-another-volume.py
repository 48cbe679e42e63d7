"""`backup` should not start a place beneath a volume in /etc/fstab that is not mounted. Needs root.

The table names each mount point by way of another volume, and the backup is given its real path, or
a third one. With `control` the table has the real paths.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, lines, mount, put, run, system, verdict

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store = TMP / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
other = mount("other", "-t", "tmpfs", "volume")
points = [TMP / name for name in ("linked", "above", "two links", "in between", "not made")]
for point in points[:-1]:
    point.mkdir()
for n, point in enumerate(points):
    (other / f"link{n}").symlink_to(point)
for n in (2, 3):
    (TMP / f"outer{n}").symlink_to(other / f"link{n}")
named = [other / "link0", other / "../above", TMP / "outer2", other / "link3", other / "link4"]
given = [*points[:3], TMP / "outer3", points[4]]
entries = (str(it).replace(" ", "\\040") for it in (points if "control" in sys.argv else named))
(TMP / "fstab").write_text("".join(f"LABEL=absent {it} ext4 nofail 0 2\n" for it in entries))
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
backups = [call("backup", "--dir", store, "--to", it / "p0") for it in given]
missed = [
    point.name
    for point, backup in zip(points, backups, strict=True)
    if "volume is mounted" not in backup.stderr or (point / "p0").exists()
]
run("backup", "--dir", store, "--to", TMP / "elsewhere", "--create")
verdict(not missed, f"of {len(points)} absent volumes, backup missed {missed}")
