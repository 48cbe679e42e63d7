"""A backup that succeeds after an interrupted one should survive a power loss. Needs root, XFS
(xfsprogs) and strace.
"""

import shutil

from rig import TMP, call, lines, mount, need, parse, put, run, system, verdict, volume

need(all(map(shutil.which, ("mkfs.xfs", "xfs_io", "strace"))), "this needs xfsprogs and strace")
store, image = TMP / "store", TMP / "image"
disk = volume("disk", "xfs", "320M", image=image)
place = disk / "backups"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "a", "1")]}]))
run("backup", "--dir", store, "--to", place)
run("put", "--dir", store, "--shard", 1, "a", "2")
# Killed just before it syncs its record's name.
killer = [
    "strace",
    "-f",
    "-o",
    TMP / "trace",
    "-P",
    place / "backups",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:signal=KILL",
]
first = call("backup", "--dir", store, "--to", place, wrap=killer)
need(
    "killed by SIGKILL" in (TMP / "trace").read_text(),
    f"the first backup was not killed at a sync: {first.stderr}",
)
second = call("backup", "--dir", store, "--to", place)
if second.returncode:
    verdict(True, f"the second backup was refused: {second.stderr}")
need(disk.is_mount(), "the image is no longer mounted")
system("xfs_io", "-x", "-c", "shutdown", disk)  # drops whatever is not in the journal
system("umount", disk)
mount("disk", "-o", "loop", image)
said = parse(second.stdout)[0]["seq"]
restored = [
    result["seq"]
    for result in parse(call("restore", "--from", place, "--dir", TMP / "restored").stdout)
]
verdict(
    restored == [said],
    f"backup exits 0 at seq {said}; after a power loss, restore gives seq {restored[0] if restored else None}",
)
