"""A lone node should not take a running clone's scheduled backups for its own. Needs root.

Each runs at the same path, on a disk of the same name. The clone takes the lease while the original
is down.
"""

from isolation import isolate

isolate()

from rig import TMP, call, lines, mount, need, put, run, serve, system, verdict, volume, within

(TMP / "all").mkdir()
place, image = TMP / "all/partition-0", TMP / "disk.img"
schedule = ("--backup-to", TMP / "all", "--backup-every", "2s")
store = volume("data", "ext4", "600M", image=image) / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
system("fsfreeze", "--freeze", store.parent)
system("cp", "--sparse=always", image, TMP / "clone.img")
system("fsfreeze", "--unfreeze", store.parent)
twin = mount("twin", "-o", "loop", (TMP / "clone.img").replace(image))
image.unlink()


def is_kept(root: str, where: object) -> bool:
    return within(30, lambda: root in call("backup", "list", "--from", where).stdout, 0.3)


bound = f'mount --bind {twin} {store.parent} && exec "$@"'
_, clone = serve(store, *schedule, wrap=["unshare", "--mount", "sh", "-c", bound, "sh"])
need(is_kept(run("put", "--addr", clone, "--shard", 1, "test", "v")[0]["root"], place), "no backup")
_, original = serve(store, *schedule)
real = run("put", "--addr", original, "--shard", 1, "real", "v")[0]["root"]
has_backup = is_kept(real, place / "fork-1")
restore = call("restore", "--from", place, "--dir", TMP / "restored")
verdict(
    has_backup and "have parted" in restore.stderr,
    f"the original has a backup: {has_backup}. A plain restore exits {restore.returncode}",
)
