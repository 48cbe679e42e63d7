"""No command hangs (P90). `backup` should not wait for a volume that it does not use. Needs root.

/etc/fstab names a mount point inside a file system that answers nothing, as a lost NFS server's
does. With `control` it names that file system's own mount point. With `taken` its server reads each
request, after which not even SIGKILL ends the wait for the answer.
"""

from isolation import isolate

isolate()

import os
import select
import struct
import subprocess
import sys

from rig import TMP, kill, lines, need, put, run, spawn, system, verdict, within

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store, hung = TMP / "store", TMP / "hung"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
hung.mkdir()
named = hung if "control" in sys.argv else hung / "inside"
(TMP / "fstab").write_text(f"LABEL=absent {named} ext4 noauto 0 2\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")
need(os.path.exists("/dev/fuse"), "there is no /dev/fuse")
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
mount = ["mount", "-inc", "-t", "fuse", "-o", options, "hung", str(hung)]
need(subprocess.run(mount, pass_fds=[device], check=False).returncode == 0, "it was not mounted")
if "taken" in sys.argv:
    (unique,) = struct.unpack_from("<Q", os.read(device, 1 << 20), 8)
    os.write(device, struct.pack("<IiQII56x", 80, 0, unique, 7, 31))
backup = spawn("backup", "--dir", store, "--to", TMP / "place", "--create")


def is_over() -> bool:
    if "taken" in sys.argv and select.select([device], [], [], 0)[0]:
        os.read(device, 1 << 20)
    return backup.poll() is not None


has_ended = within(20, is_over)
code = backup.returncode
os.close(device)
kill(backup)
system("umount", "-lc", hung)
verdict(code == 0, f"backup exits {code}" if has_ended else "backup still runs after 20 s")
