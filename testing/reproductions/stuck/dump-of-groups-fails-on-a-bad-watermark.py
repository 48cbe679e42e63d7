"""A stopped store whose `watermark` has a bad inode can still be read (bug 436).

With `control` the inode is sound.
"""

from isolation import isolate

isolate()

import sys
import time

from pools import Pool

from rig import TMP, call, run, stop, system, verdict, volume

pool = Pool().form()
group = pool.group_in(0)
run("put", *pool.at, "--group", group, "k", "v")
time.sleep(1)
pool.return_root(0)
stop(pool.children[0])
disk, image = volume("disk", "ext4", "400M"), TMP / "disk.img"
system("cp", "-a", pool.dirs[0], disk / "store")
system("umount", disk)
if "control" not in sys.argv:
    system("debugfs", "-w", "-R", "sif store/watermark mode 0", image)
system("mount", "-o", "loop", image, disk)
dump = call("dump", "--dir", disk / "store", "--group", group, "--allow-stale")
verdict(dump.returncode == 0, f"the dump exits {dump.returncode}: {dump.stderr}")
