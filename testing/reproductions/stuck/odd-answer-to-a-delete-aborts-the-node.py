"""Trouble with a backup destination "never stops a node". The bucket refuses each delete, and its
answer names a key that was not asked for.
"""

import time

import bucket

from rig import Cluster, call, need, verdict

ANSWER = b"<DeleteResult><Error><Key></Key><Code>AccessDenied</Code><Message>no</Message></Error></DeleteResult>"
refusals = []


def refuse(request):
    if request.command not in ("POST", "DELETE"):
        return False
    refusals.append(request.path)
    return request.answer(200, ANSWER)


cluster = Cluster(
    "--backup-to", "s3://bucket/b", "--backup-every", "1s", "--memory", "32MiB"
).form()
bucket.faults.append(refuse)
for n in range(30):
    call("put", "--addr", cluster.addr, "--shard", 0, "--timeout", "1s", "k", n)
    time.sleep(0.5)
need(refusals, "no node tried to delete")
ends = [it.returncode for it in cluster.children.values() if it.poll() is not None]
verdict(
    not ends, f"after {len(refusals)} refused deletes, {len(ends)} of 3 nodes have ended {ends}"
)
