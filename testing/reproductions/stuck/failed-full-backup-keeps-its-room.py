"""A `--full` backup that fails for lack of room must not keep that room for good: `prune` "works on
a full volume" (backup.md). With `control` there is no `--full` backup. Needs root.
"""

import subprocess
import sys

from isolation import isolate

isolate()

from rig import TMP, call, fill, free_mib, mount, need, run, serve, spawn, system, verdict, within

volume = mount("volume", "-t", "tmpfs", "-o", "size=100m", "none")
store, place = TMP / "store", volume / "place"
node, addr = serve(store, "--shards", 8)
flags = ("--dir", store, "--to", place, "--skip-history")
fill(addr, list(range(4400)), 8)
run("compact", "--addr", addr)
run("backup", *flags)
room = free_mib(volume)
if "control" not in sys.argv:
    # It checks for room before it starts, so the volume shrinks only after that.
    system("mount", "-o", "remount,size=200m", volume)
    slow = ("--full", "--jobs", 1, "--rate", "16MiB")
    full = spawn("backup", *flags, *slow, stderr=subprocess.PIPE)
    need(within(30, lambda: any(place.glob("packs/1000*"))), "the full backup did not start")
    system("mount", "-o", "remount,size=100m", volume)
    said = full.communicate()[1].decode()
    need("No space" in said, f"the full backup did not run out of room: {said}")

fill(addr, [10_000], 8)
run("backup", *flags)
run("backup", "prune", "--from", place, "--keep", 1)
left = free_mib(volume)
fill(addr, list(range(5000, 6100)), 8)
ends = []
for _ in range(3):
    ends.append(call("backup", *flags).returncode)
    run("backup", "prune", "--from", place, "--keep", 1)
verdict(
    ends[-1] == 0,
    f"{room} MiB were free at first, and {left} after a later backup and prune --keep 1; three backups of 17 MB more exit {ends}",
)
