"""`backup` should not start a place afresh beneath a volume that has been unmounted: one that it has
written to before, or one in /etc/fstab. Nor should a node that has never seen its place. Needs root.
"""

from isolation import isolate

isolate()

import os
import subprocess
import time

from rig import TMP, call, lines, mount, need, next_line, put, run, spawn, system, verdict

os.environ["XDG_STATE_HOME"] = str(TMP / "state")
store = TMP / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))

by_hand = mount("mounted by hand", "-t", "tmpfs", "volume")
run("backup", "--dir", store, "--to", by_hand / "p0")
system("umount", by_hand)

listed = TMP / "listed"
listed.mkdir()
(TMP / "fstab").write_text(f"/dev/disk/by-label/absent {listed}/ ext4 nofail 0 2\n")
system("mount", "--bind", TMP / "fstab", "/etc/fstab")

places = [point / name for point in (by_hand, listed) for name in ("p0", "another/p0", "")]
exits = [call("backup", "--dir", store, "--to", place).returncode for place in places]
serve = ("serve", "--dir", store, "--listen", "127.0.0.1:0", "--backup-to", listed)
need(next_line(spawn(*serve, "--backup-every", "1s", stdout=subprocess.PIPE)), "no node")
time.sleep(2)
beneath = [*by_hand.iterdir(), *listed.iterdir()]
if 0 in exits or beneath:
    verdict(False, f"with the volumes gone, backup exits {exits}, and makes {beneath}")

# The way out that the refusal names, and the volume itself.
(by_hand / "meant").mkdir()
mount("listed", "-t", "tmpfs", "volume")
for place in (by_hand / "meant", listed / "p0"):
    run("backup", "--dir", store, "--to", place, "--allow-stale")
verdict(True, f"with the volumes gone, backup exits {exits}")
