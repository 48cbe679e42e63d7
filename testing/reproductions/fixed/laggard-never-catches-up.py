"""A follower whose disk is just over half full should catch up after its data was rewritten while
it was down. Needs root.
"""

import time

from rig import Cluster, call, fill, free_mib, mount, need, verdict, within

# The other two have roomy disks, so that only the follower is short of space.
disks = [
    mount(f"disk{n}", "-t", "tmpfs", "-o", f"size={mib}m", "none")
    for n, mib in enumerate((1500, 1500, 600))
]
cluster = Cluster(shards=4096, dirs=[disk / "store" for disk in disks]).form()
keys = list(range(20000))
fill(cluster.addr, keys, 256)
time.sleep(2)
need(within(30, cluster.healthy), "the follower fell behind before it was stopped")
cluster.stop(2)
used = 600 - free_mib(disks[2])
fill(cluster.addr, keys, 256)
for n in (0, 1):
    call(
        "compact", "--addr", cluster.addrs[n]
    )  # it names the node that is down, but compacts the others
time.sleep(3)
cluster.start(2)
back = within(60, cluster.healthy, 1)
print(*cluster.problems(), sep="\n")
verdict(
    back,
    f"a follower that used {used} of 600 MiB has {'caught up' if back else 'not caught up in 60 s'} with no load; the data is 305 MiB",
)
