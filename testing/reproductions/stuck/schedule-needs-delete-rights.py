"""Scheduled backups should go on with S3 keys that may list, read and write but not delete, as
`backup` by hand does.

Only pruning needs to delete, and backup.md asks for no such right. With `control` the keys may
delete.
"""

import sys
import time

import bucket

from rig import TMP, call, need, run, serve, verdict, within

if sys.argv[1:] != ["control"]:
    bucket.faults.append(bucket.deny_deletes)

node, addr = serve(
    TMP / "store", "--shards", 8, "--backup-to", "s3://bucket/prod", "--backup-every", "1s"
)


def newest():
    return max(
        (
            it["seq"]
            for it in run("backup", "list", "--from", "s3://bucket/prod/partition-0")
            if it["state"] == "complete"
        ),
        default=-1,
    )


need(within(20, lambda: newest() == 0), "no first backup was made")
time.sleep(2)
run("put", "--addr", addr, "--shard", 1, "k", "v")
goes_on = within(10, lambda: newest() == 1, 0.5)
by_hand = call("backup", "--dir", TMP / "store", "--to", "s3://bucket/other").returncode
verdict(
    goes_on,
    f"10 periods after a commit the schedule has{' not' * (not goes_on)} backed it up; by hand `backup` exits {by_hand}; "
    f"{sum('leases/' in key for key in list(bucket.objects))} leases; log: {(TMP / 'serve.log').read_text().partition('cannot back up')[2][:130]}",
)
