"""A closed store is moved to a new volume, and its node starts there and saves a commit. The power
then fails, before the kernel has written the copy back. The commit must be there.

`control`: the operator runs `sync` after the copy.
"""

import sys

from rig import TMP, call, kill, lines, mount, parse, put, run, serve, system, verdict, volume

from harness import disks

old, place = TMP / "old", volume("disk", "ext4", "256M")
store = place / "store"
run("apply", "--dir", old, "--shards", 4, stdin=lines([{"ops": [put(1, "before", "v")]}]))
system("mv", old, store)
if "control" in sys.argv:
    system("sync", "-f", store)
node, addr = serve(store)
run("put", "--addr", addr, "--shard", 2, "after", "v")
kill(node)
disks.shut_down(place)
system("umount", place)
mount("disk", "-o", "loop", TMP / "disk.img")

opened = call("apply", "--dir", store, stdin=lines([{"ops": []}]))
dump = call("dump", "--dir", store)
count = sum("key" in line for line in parse(dump.stdout))
verdict(count == 2, f"{count} of 2 saved keys read {opened.stderr or dump.stderr}")
