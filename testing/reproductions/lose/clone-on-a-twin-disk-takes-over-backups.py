"""A restore should not give a block-level clone's data once the original has run `backup`, though the
clone was mounted where the original is, on a disk of the same name. Neither copy's backup may be
lost. Here the two take turns as one disk. Needs root.
"""

from isolation import isolate

isolate()

from rig import TMP, call, lines, mount, put, run, system, verdict, volume

place, original, clone = TMP / "place", TMP / "original.img", TMP / "clone.img"
store = volume("data", "ext4", "300M", image=original) / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
run("backup", "--dir", store, "--to", place)
system("umount", store.parent)
system("cp", "--sparse=always", original, clone)

exits = []
aside = original.rename(TMP / "aside.img")
for disk, key in ((clone, "test"), (aside, "real")):
    mount("data", "-o", "loop", disk.rename(original))
    run("put", "--dir", store, "--shard", 1, key, "v")
    exits.append(call("backup", "--dir", store, "--to", place).returncode)
    system("umount", store.parent)


def restored(name: str, *source: object) -> list[str] | None:
    if call("restore", "--from", *source, "--dir", TMP / name).returncode:
        return None
    return [entry["key"] for entry in run("dump", "--dir", TMP / name)[1:]]


keys = [restored("a", place), restored("b", place, "--backup", 2), restored("c", place / "fork-1")]
mount("data", "-o", "loop", original)
run("backup", "--dir", store, "--to", place, "--take-over")
keys.append(restored("d", place))
verdict(
    keys == [None, ["first", "test"], ["first", "real"], ["first", "real"]],
    f"the backups exit {exits}. A plain restore, each fork's and one after --take-over have {keys}",
)
