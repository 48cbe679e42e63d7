"""A backup should send a request again within 90 s, if S3 takes it and then stays silent.

It is the upload of a pack. With `GET` it is the read of one, and with `control` none.
"""

import sys
import threading
import time

import bucket

from rig import TMP, need, run, spawn, verdict, within

store, place, is_spoiled = TMP / "store", "s3://bucket/place", threading.Lock()
method = [*sys.argv, "PUT"][1]


def hold(it: bucket.Request) -> None:
    if it.command == method and "/packs/" in it.key and is_spoiled.acquire(blocking=False):
        time.sleep(3600)


run("put", "--dir", store, "--create", "--shards", 8, "--shard", 1, "k", "v")
run("backup", "--dir", store, "--to", place)
run("put", "--dir", store, "--shard", 1, "k", "w")
bucket.faults.append(hold)
began, backup = time.monotonic(), spawn("backup", "--dir", store, "--to", place)
has_ended = within(90, lambda: backup.poll() is not None)
need(is_spoiled.locked() or method == "control", "no request was held")
need(not backup.returncode, "the backup failed")
verdict(has_ended, f"after {time.monotonic() - began:.0f} s the backup's exit is {backup.poll()}")
