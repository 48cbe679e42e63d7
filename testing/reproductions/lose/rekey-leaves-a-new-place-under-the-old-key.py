"""After `backup rekey` the old key can go, and every backup still restores (P247).

The bucket is slow to take the key of partition 1's first backup. Meanwhile the operator changes the
key as the manual says: the new one goes on top, `rekey` exits 0, and the old one is removed. With
`control` the bucket is not slow.
"""

import os
import sys
import threading

import bucket
from pools import Pool

from rig import TMP, call, need, parse, run, verdict, within

ALL, file = "s3://bucket/all", TMP / "backup.key"
KEY, old, new = ("--backup-key", file), os.urandom(32).hex(), os.urandom(32).hex()
asked, rekeyed = threading.Event(), threading.Event()


def slow_down(request):
    if request.command == "PUT" and "partition-1/keys/" in request.key:
        asked.set()
        return "control" not in sys.argv and not rekeyed.is_set() and request.fail(503, "SlowDown")
    return False


def give(*keys):
    (TMP / "draft").write_text("\n".join(keys))
    (TMP / "draft").rename(file)


def has_backup(partition):
    return any(f"partition-{partition}/backups/" in it for it in bucket.objects.copy())


give(old)
bucket.faults.append(slow_down)
pool = Pool("--backup-to", ALL, "--backup-every", "1s", *KEY).form()
need(asked.wait(30) and within(30, lambda: has_backup(0)), "no backup began")
need("control" not in sys.argv or within(30, lambda: has_backup(1)), "no backup came")
give(new, old)
done = call("backup", "rekey", "--from", ALL, *KEY, wrap=("timeout", 15))
rekeyed.set()
if done.returncode:
    need(within(40, lambda: has_backup(1)), "no backup came")
    run("backup", "rekey", "--from", ALL, *KEY)
seq = run("put", *pool.at, "--group", pool.group_in(1), "--lane", "l", "k", "v")[0]["seq"]


def is_backed_up():
    listed = parse(call("backup", "list", "--from", f"{ALL}/partition-1", *KEY).stdout)
    return any(it.get("seq", 0) >= seq for it in listed)


need(within(40, is_backed_up, 0.3), "the commit was not backed up")
give(new)
pool.kill()
done = call("restore", "--from", f"{ALL}/partition-1", "--dir", TMP / "look", *KEY)
verdict(done.returncode == 0, f"after a rekey, restore exits {done.returncode}: {done.stderr}")
