"""A place should refuse a copy of its store, also one that was made by copying the volume, as a
snapshot of a cloud disk or of LVM does. Needs root.
"""

from isolation import isolate

isolate()

from rig import TMP, call, lines, mount, put, run, system, verdict, volume

place, disk = TMP / "place", TMP / "production.img"
store = volume("production", "ext4", "300M", image=disk) / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
run("backup", "--dir", store, "--to", place)
# It stays mounted, so that the copy cannot be given its device's number.
system("fsfreeze", "--freeze", store.parent)
system("cp", "--sparse=always", disk, TMP / "staging.img")
system("fsfreeze", "--unfreeze", store.parent)
copy = mount("staging", "-o", "loop", TMP / "staging.img") / "store"

run("put", "--dir", copy, "--shard", 1, "test", "v")
of_copy = call(
    "backup", "--dir", copy, "--to", place
).returncode  # the cron job came along with the machine
run("put", "--dir", store, "--shard", 1, "real", "v")
of_store = call("backup", "--dir", store, "--to", place).returncode
run("restore", "--from", place, "--dir", TMP / "restored")
keys = [entry["key"] for entry in run("dump", "--dir", TMP / "restored")[1:]]
verdict(
    keys == ["first", "real"],
    f"the copy's backup exits {of_copy}, the original's then exits {of_store}, and a restore has the keys {keys}",
)
