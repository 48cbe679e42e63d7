"""With one flipped bit in the manifest of one of three cleanly stopped nodes, the partition should
come back by itself.
"""

import time

from rig import Cluster, call, run, verdict

cluster = Cluster(shards=16).form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
time.sleep(1)
cluster.stop(0, 1, 2)
file = max(cluster.dirs[2].glob("manifests/*.manifest"))
data = bytearray(file.read_bytes())
data[20] ^= 1
file.write_bytes(data)
cluster.start(0, 1, 2)
began = time.monotonic()
if call("put", "--addr", cluster.addr, "--timeout", "40s", "--shard", 1, "other", "v").returncode:
    print(*cluster.problems(), sep="\n")
    verdict(
        False, f"two copies are whole, and no commit is saved in {time.monotonic() - began:.0f} s"
    )
value = run("get", "--addr", cluster.addr, "--shard", 1, "k")[0]["value"]
verdict(
    value == "v",
    f"commits are back after {time.monotonic() - began:.1f} s, and the earlier key reads {value!r}",
)
