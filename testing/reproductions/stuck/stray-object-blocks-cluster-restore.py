"""An object that merely lies beside the places in a bucket must not stop `cluster restore`. This
one's key has two slashes in a row, as after `aws s3 cp notes.txt $PREFIX/`. With `control` it has
one.
"""

import sys

import bucket

from rig import Cluster, call, need, run, verdict, within

bucket.faults.append(bucket.deny_deletes)

cluster = Cluster("--backup-to", "s3://bucket/prod", "--backup-every", "1s").form()
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
restore = ("cluster", "restore", "--from", "s3://bucket/prod", "--dry-run")
need(within(30, lambda: call(*restore).returncode == 0), "no backup was made")
bucket.objects["prod/notes.txt" if "control" in sys.argv else "prod//notes.txt"] = b"x"
done = call(*restore)
verdict(done.returncode == 0, f"cluster restore exits {done.returncode}: {done.stderr}")
