"""With one flipped bit in the manifest of one of three cleanly stopped nodes, the partition should
come back by itself.
"""

import time

from rig import Cluster, call, run, settle_doubts, verdict

cluster = Cluster(shards=16).form()
settle_doubts(cluster.addr)
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
time.sleep(1)
cluster.stop(0, 1, 2)
newest = max(cluster.dirs[2].glob("manifests/*.manifest"))
for file in newest.parent.glob(f"{newest.name}*"):  # Its twin too.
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
