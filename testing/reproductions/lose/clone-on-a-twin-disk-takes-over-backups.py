"""A place should refuse a block-level clone of its store, also one that is mounted where the
original is, on a disk of the same name. Here the two take turns as one disk. Needs root.
"""

from isolation import isolate

isolate()

from rig import TMP, call, lines, mount, put, run, system, verdict

place, original, clone = TMP / "place", TMP / "original.img", TMP / "clone.img"
system("truncate", "-s", "300M", original)
system("mkfs.ext4", "-q", original)
store = mount("data", "-o", "loop", original) / "store"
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
run("restore", "--from", place, "--dir", TMP / "restored")
keys = [entry["key"] for entry in run("dump", "--dir", TMP / "restored")[1:]]
verdict(keys == ["first", "real"], f"the two backups exit {exits}, and a restore has {keys}")
