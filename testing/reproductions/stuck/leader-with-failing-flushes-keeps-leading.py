"""A leader whose disk fails its flushes should hand over (P67), or at least be named (P69).

No file can be made in the leader's `tables` folder (`chattr +i`; a bad directory block does the
same), while its commit log works. Rounds of 500 puts of 8 kB run for 60 s. With `control` a follower
has the fault. Needs root, a mount namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os
import sys
import time

from rig import Cluster, lines, peak_mib, put, run, system, verdict, volume

disk = volume("disk", "ext4", "3G")
cluster = Cluster("--memory", "32MiB", dirs=[disk / name for name in "abc"]).form()
bad = (cluster.leader() + ("control" in sys.argv)) % 3
system("chattr", "+i", cluster.dirs[bad] / "tables")
pool, took, began = base64.b64encode(os.urandom(1 << 20)).decode(), [], time.monotonic()
while time.monotonic() < began + 60 and len(took) < 40:
    keys = [f"k{len(took)}/{n}" for n in range(500)]
    text = lines({"ops": [put(n % 8, k, pool[n * 1000 :][:8000])]} for n, k in enumerate(keys))
    start = time.monotonic()
    run("apply", "--addr", cluster.addr, "--in-flight", 64, stdin=text)
    took.append(time.monotonic() - start)
first, last, leads = min(took[:3]), min(took[-3:]), cluster.leader() == bad
verdict(
    not (leads and last > 5 * first),
    f"a round took {first:.2f} s at first and {last:.2f} s at last. The failing node leads: {leads}, "
    f"and peaked at {peak_mib(cluster.children[bad])} MiB. Problems: {cluster.problems()}",
)
