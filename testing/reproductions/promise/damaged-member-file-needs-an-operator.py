"""One flipped bit in one node's `member` file should heal by itself, as one in `map`, `replica` or
a manifest does, also after a restart of all.
"""

from rig import Cluster, call, run, verdict, within

cluster = Cluster().form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
for node in range(3):
    cluster.kill(node)
file = cluster.dirs[2] / "member"
data = bytearray(file.read_bytes())
data[len(data) // 2] ^= 1
file.write_bytes(data)
cluster.start(0, 1, 2)
resumes = within(
    20,
    lambda: (
        call("put", "--addr", cluster.addr, "--timeout", "3s", "--shard", 1, "k", "v").returncode
        == 0
    ),
)
verdict(
    resumes,
    f"the damaged node's exit code is {cluster.children[2].poll()}; commits {'resume' if resumes else 'stop for 20 s'}",
)
