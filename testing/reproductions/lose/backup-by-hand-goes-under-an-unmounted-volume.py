"""`backup` should not start a place afresh beneath a volume that has been unmounted. A rename
stands for that: it leaves an empty mount point.
"""

from rig import TMP, call, lines, put, run, verdict

store, mount_point = TMP / "store", TMP / "backups"
mount_point.mkdir()
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
run("backup", "--dir", store, "--to", mount_point / "p0")
mount_point.rename(TMP / "volume")
mount_point.mkdir()
code = call("backup", "--dir", store, "--to", mount_point / "p0").returncode
verdict(code != 0, f"with the volume gone, backup exits {code}")
