"""A first backup refuses a mount point "while nothing is mounted there" (backup.md, Q204).

The backups' volume is mounted at MNT/backups, and the destination is the manual's MNT/backups/prod. As on many
cloud machines, /etc/fstab also has a `nofail` line for a scratch disk at MNT, which this machine lacks. The
backup must be made. With `control` that line is left out. Needs root.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, call, mount, run, system, verdict

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
os.environ["SHARDROOT_ACCEPT_POWER_LOSS"] = "1"  # The store is then outside that folder too.
(TMP / "mnt").mkdir()
volume = mount("mnt/backups", "-t", "tmpfs", "backups")
(place := volume / "prod").mkdir()
scratch = "" if "control" in sys.argv else f"/dev/xvdb {TMP / 'mnt'} auto defaults,nofail 0 2\n"
(TMP / "fstab").write_text(f"{scratch}LABEL=backups {volume} ext4 nofail 0 2\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
run("put", "--dir", TMP / "store", "--create", "--shards", 8, "--shard", 1, "k", "v")
done = call("backup", "--dir", TMP / "store", "--to", place)
verdict(
    not done.returncode,
    f"the volume is mounted, and the backup exits {done.returncode}: {done.stderr[-230:]}",
)
