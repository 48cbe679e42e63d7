"""After a recovery "the latest complete copy serves" a range (failures.md).

A group moves to a lone partition, and is never written again. Its source keeps its copy for an
hour. The target loses power under load, and a sector of its commit log is garbled, in a record of
the move. It is salvaged if it needs that. With `control` no checkpoint has passed that record.
"""

import os
import sys

from pools import Pool

from rig import TMP, call, lines, mount, need, parse, run, verdict, volume, within

from harness import disks, launch

pool = Pool("--history", "1h,2GiB")
pool.kill(1)
pool.dirs[1] = store = volume("disk", "ext4", "8G") / "store"
pool.start(1)
pool.form(linger="1h")
quiet, busy = ((*pool.at, "--group", pool.group_in(p)) for p in (0, 1))


def write(group, values):
    puts = ({"op": "put", "key": os.urandom(8).hex(), "value": it} for it in values)
    run("apply", *group, stdin=lines({"ops": [it]} for it in puts))


def newest_manifest():
    return max(store.glob("manifests/*.manifest"))


values = [os.urandom(500).hex() for _ in range(200)]
write(quiet, values)
manifest = newest_manifest()
run("cluster", "move", *quiet, "--to", 1)
for _ in range(200):
    write(busy, (os.urandom(8000).hex() for _ in range(100)))
    if "control" in sys.argv or newest_manifest() > manifest:
        break
pool.kill(1)
disks.shut_down(store.parent)
launch.system("umount", store.parent)
mount("disk", "-o", "loop", TMP / "disk.img")

for segment in store.glob("commits/*.commits"):
    if (at := segment.read_bytes().find(values[0][:16].encode())) >= 0:
        os.pwrite(os.open(segment, os.O_RDWR), os.urandom(512), at // 512 * 512)
salvaged = call("salvage", "--dir", store, "--accept-data-loss")
need(not salvaged.returncode or "needs no salvage" in salvaged.stderr, salvaged.stderr)
pool.start(1)
need(within(60, lambda: not call("dump", *quiet).returncode), "the group is not served")
left = sum("key" in it for it in parse(call("dump", *quiet).stdout))
idle = [it["state"] for it in run("ranges", *pool.at, "--partition", 0) if it["state"] != "owned"]
figure = f"{left} of 200 keys; salvage said {parse(salvaged.stdout)}; the source's copy is {idle}"
verdict(left == len(values), figure)
