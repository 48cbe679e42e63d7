"""A place should refuse a block-level clone of its store, also one that is mounted where the
original is, as on a cloned machine. Here the two take turns at one mount point. Needs root.
"""

from isolation import isolate

isolate()

from rig import TMP, call, lines, mount, put, run, system, verdict, volume


def keys_restored(kind: str) -> list[str]:
    place, original, clone = (TMP / f"{kind}-{it}" for it in ("place", "original", "clone"))
    store = volume("data", kind, "300M", image=original) / "store"
    run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
    run("backup", "--dir", store, "--to", place)
    system("umount", store.parent)
    system("cp", "--sparse=always", original, clone)

    for disk, key in ((clone, "test"), (original, "real")):
        mount("data", "-o", "loop", disk)
        run("put", "--dir", store, "--shard", 1, key, "v")
        call("backup", "--dir", store, "--to", place)
        system("umount", store.parent)
    run("restore", "--from", place, "--dir", TMP / kind)
    return [entry["key"] for entry in run("dump", "--dir", TMP / kind)[1:]]


keys = {kind: keys_restored(kind) for kind in ("ext4", "btrfs")}
verdict(all(it == ["first", "real"] for it in keys.values()), f"a restore has {keys}")
