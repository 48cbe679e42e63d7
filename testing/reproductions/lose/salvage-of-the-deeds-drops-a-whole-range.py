"""After `salvage`, only the shards that it names go back (failures.md).

A group moves to a busy lone partition, and its source drops its copy. The target loses power, and
a sector of the take's record is garbled. Any `salvage` sets back only shard 0, which has no group's
keys. With `control` nothing is garbled.
"""

import os
import sys

from pools import Pool

from rig import TMP, call, lines, mount, need, parse, run, verdict, volume, within

from harness import disks, launch

TAKE = b"\x03a/9"  # The key of the ages of the target's ninth copy.
pool = Pool("--history", "1h,2GiB")
pool.kill(1)
pool.dirs[1] = store = volume("disk", "ext4", "8G") / "store"
pool.start(1)
moved = pool.form().group_in(0)
busy = [pool.group_in(1, f"x{n}-") for n in range(20)]


def write(groups, count, size):
    def commit(n):
        put = {"op": "put", "key": os.urandom(8).hex(), "value": os.urandom(size).hex()}
        return {"group": groups[n % len(groups)], "ops": [put]}

    run("apply", *pool.at, stdin=lines(map(commit, range(count))))


def load_until_a_checkpoint():
    manifest = max(store.glob("manifests/*.manifest"))
    while max(store.glob("manifests/*.manifest")) == manifest:
        write(busy, 100, 5)
        write(busy[:1], 100, 8000)


def is_dropped():
    return all(it["state"] == "owned" for it in run("ranges", *pool.at, "--partition", 0))


write([moved], 200, 50)
load_until_a_checkpoint()
pool.move(moved, 1)
load_until_a_checkpoint()
need(within(3, is_dropped), "the source keeps its copy")
pool.kill(1)
disks.shut_down(store.parent)
launch.system("umount", store.parent)
mount("disk", "-o", "loop", TMP / "disk.img")

if "control" not in sys.argv:
    for segment in store.glob("commits/*.commits"):
        if (at := segment.read_bytes().find(TAKE)) >= 0:
            os.pwrite(os.open(segment, os.O_RDWR), os.urandom(512), at // 512 * 512)
    done = call("salvage", "--dir", store, "--accept-data-loss")
    setbacks = [list(it["setbacks"]) for it in parse(done.stdout)]
    need(setbacks == [["0"]] or "needs no salvage" in done.stderr, f"it set back {setbacks}")
pool.start(1)
dump = call("dump", *pool.at, "--group", moved, "--timeout", "15s").stdout
left = sum("key" in it for it in parse(dump))
verdict(left == 200, f"{left} of 200 keys; {call('cluster', 'reconcile', *pool.at).stdout}")
