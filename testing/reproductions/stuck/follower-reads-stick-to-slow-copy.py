"""With follower reads, a client "moves reads from one that falls behind or is away to the other"
(clients.md). That should hold for dumps, proofs, feeds and rules too, while the leader and the
other follower are well.

The first member's disk is slow: it has `--fsync-delay 3s`. With `control` no disk is slow.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster().form()
slow = cluster.addrs.index(run("status", "--addr", cluster.addr)[0]["nodes"][0]["addr"])
cluster.stop(slow)
cluster.start(slow, flags=[] if sys.argv[1:] == ["control"] else ["--fsync-delay", "3s"])
need(
    within(50, cluster.healthy) and cluster.leader() != slow,
    "the node did not come back as a follower",
)
done = threading.Event()


def commits() -> None:
    while not done.wait(0.05):
        call("put", "--addr", cluster.addr, "--shard", 1, "k", "v")


threading.Thread(target=commits, daemon=True).start()
time.sleep(2)
reads = [
    ["get", "--shard", 1, "k"],
    ["dump"],
    ["prove", "--shard", 1],
    ["watch", "--from", 0, "--no-follow"],
    ["retention", "list"],
]
need(
    all(call(*read, "--addr", cluster.addr).returncode == 0 for read in reads),
    "the leader does not answer",
)
with ThreadPoolExecutor(len(reads)) as pool:
    ends = list(
        pool.map(lambda read: call(*read, "--addr", cluster.addr, "--follower-reads"), reads)
    )
done.set()
failed = {read[0]: end.stderr for read, end in zip(reads, ends, strict=False) if end.returncode}
verdict(
    not failed,
    f"of {len(reads)} kinds of read, these failed with --follower-reads: {list(failed)}; {next(iter(failed.values()), '')}",
)
