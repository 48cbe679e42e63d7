"""`backup` should not start a place afresh beneath a volume that has been unmounted: one that it has
written to before, one in /etc/fstab, or one on a third. Nor should a node that has never seen its place. Needs root.
"""

from isolation import isolate

isolate()

import os
import subprocess
import time

from rig import (
    TMP,
    call,
    lines,
    mount,
    need,
    next_line,
    put,
    run,
    spawn,
    stop,
    system,
    verdict,
    volume,
    within,
)

os.environ["TMPDIR"] = str(TMP / "temporary")  # A backup in the temporary folder is never doubted.
store = TMP / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))

by_hand = mount("mounted by hand", "-t", "tmpfs", "volume")
run("backup", "--dir", store, "--to", by_hand / "p0")
system("umount", by_hand)

listed = TMP / "listed"
listed.mkdir()
# One that the table names through a link, and one that is bound onto itself, as systemd does.
linked, bound = TMP / "linked", mount("bound", "--rbind", TMP / "bound")
linked.mkdir()
(TMP / "link").symlink_to(linked)
# The others are all on the store's file system, which is reason enough for a refusal.
(apart := volume("apart", "ext4", "100M") / "point").mkdir()
named = (f"{listed}/", TMP / "link", bound, apart)
(TMP / "fstab").write_text("".join(f"LABEL=absent {it} ext4 nofail 0 2\n" for it in named))
points = (by_hand, listed, linked, bound, apart)
markers = [point / "NOT_MOUNTED" for point in points]
system("mount", "--bind", TMP / "fstab", "/etc/fstab")

places = [point / name for point in points for name in ("p0", "another/p0", "")]
exits = [call("backup", "--dir", store, "--to", place).returncode for place in places]
for marker in markers:
    marker.touch()
exits += [call("backup", "--dir", store, "--to", place).returncode for place in places]
serve = ("serve", "--dir", store, "--listen", "127.0.0.1:0", "--backup-to", listed)
node = spawn(*serve, "--backup-every", "1s", stdout=subprocess.PIPE)
need(next_line(node), "no node")
time.sleep(2)
beneath = [it for point in points for it in point.iterdir() if it not in markers]
if 0 in exits or beneath:
    verdict(False, f"with the volumes gone, backup exits {exits}, and makes {beneath}")

# The way out that the refusal names, and the volume itself.
(by_hand / "meant").mkdir()
mount("listed", "-t", "tmpfs", "volume")
for place in (by_hand / "meant", listed / "p0"):
    run(
        "backup",
        "--dir",
        store,
        "--to",
        place,
        "--allow-stale",
        *["--create"] * (place.name == "meant"),
    )
stop(node)
(linked / "meant/partition-0").mkdir(parents=True)
spawn(*serve[:-1], linked / "meant", "--backup-every", "1s")
is_made = within(60, lambda: list(linked.rglob("*.backup")))
verdict(
    is_made, f"a node {'backs up' if is_made else 'does not back up'} to the folder made for it"
)
