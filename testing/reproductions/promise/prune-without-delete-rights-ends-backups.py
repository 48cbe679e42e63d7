"""With keys that may not delete, "nothing is pruned" (backup.md). So a prune, which then
fails, must leave the backups as they were. With `control` it is a dry run.
"""

import sys

import bucket

from rig import TMP, call, lines, put, run, verdict

bucket.faults.append(bucket.deny_deletes)

place = "s3://bucket/p0"
for n in range(4):
    run(
        "apply",
        "--dir",
        TMP / "store",
        "--shards",
        8,
        stdin=lines([{"ops": [put(1, "k", f"{n}")]}]),
    )
    run("backup", "--dir", TMP / "store", "--to", place)
packs = sum("packs/" in key for key in bucket.objects)
prune = call(
    "backup", "prune", "--from", place, "--keep", 1, *["--dry-run"] * ("control" in sys.argv)
)
left = [it["backup"] for it in run("backup", "list", "--from", place)]
restore = call("restore", "--from", place, "--backup", 1, "--dir", TMP / "first")
verdict(
    restore.returncode == 0,
    f"prune exits {prune.returncode} and removes none of {packs} packs; backups left: {left}; {restore.stderr[-120:] * (restore.returncode > 0)}",
)
