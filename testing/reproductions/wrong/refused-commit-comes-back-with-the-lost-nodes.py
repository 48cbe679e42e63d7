"""Known fault K18. Two nodes save a commit, and are lost. The third is forced to go on, and is asked
about that commit. It is then lost too, and a second recovery goes on from the first two. A commit
that was called refused must not be there.

With `control` there is no second recovery.
"""

import sys

from rig import Cluster, call, need, verdict, within
from shardroot import Client, Commit, Error, Refused

cluster = Cluster("--memory", "32MiB").form()
addrs, commit = cluster.addrs, Commit().put(0, "k", "v")


def force(*flags: object) -> None:
    command = ("cluster", "force-recover", "--partition=0", "--accept-data-loss", *flags)
    need(
        within(60, lambda: call(*command, "--addr", cluster.addr).returncode == 0, 0.5),
        "no recovery",
    )


cluster.kill(2)
with Client(addrs[:2]) as client:
    client.commit(Commit().put(0, "first", ""))
    identity = client.identity("api", 1)
    client.commit(commit, identity)  # Its caller is taken to have lost the receipt.
cluster.stop(0, 1)
cluster.start(2)
force()
try:
    with Client(addrs[2:]) as client:
        client.commit(commit, identity)
    verdict(True, "the retry was saved")
except Error as error:
    if not isinstance(error, Refused):
        verdict(True, f"the retry was not refused: {error!r}")
    answer = repr(error)

if "control" not in sys.argv:
    cluster.kill(2)
    cluster.start(0, 1)
    within(10, lambda: '"leader"' in call("status", "--addr", cluster.addr).stdout)
    call("cluster", "force-recover", "--partition=0", "--accept-data-loss", "--addr", cluster.addr)
with Client(addrs) as client:
    found = client.get(0, "k")
verdict(found is None, f"the retry gave {answer}, and a get gives {found}")
