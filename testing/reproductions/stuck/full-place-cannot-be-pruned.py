"""When backups have filled their volume, `backup prune` should free it, so that backups can go on.
Needs root. XFS behaves as this tmpfs does.
"""

import contextlib

from isolation import isolate

isolate()

from rig import TMP, call, fill, mount, need, run, serve, verdict

store = TMP / "store"
place = mount("volume", "-t", "tmpfs", "-o", "size=100m", "none") / "p0"
node, addr = serve(store, "--shards", 8)
made = 0
while made < 30:
    fill(addr, list(range(500)), 8)
    run("compact", "--addr", addr)
    if (failed := call("backup", "--dir", store, "--to", place)).returncode:
        break
    made += 1
need(made > 2 and "space" in failed.stderr, f"the volume did not fill: {failed.stderr}")
# A backup that checks for room may have left a little.
with contextlib.suppress(OSError):
    (place.parent / "filler").write_bytes(bytes(100 << 20))
call("backup", "--dir", store, "--to", place)  # as cron, or a schedule, would try again
freed = run("backup", "prune", "--from", place, "--keep", 1, "--dry-run")[0]["bytes_freed"] >> 20
pruned = call("backup", "prune", "--from", place, "--keep", 1)
again = call("backup", "--dir", store, "--to", place).returncode
verdict(
    pruned.returncode == 0 and again == 0,
    f"with {made} backups and {freed} MiB to free, prune exits {pruned.returncode} "
    f"({pruned.stderr.replace(str(TMP), '').strip()}), and the next backup {again}",
)
