"""The manual's settings must be enough for S3. A bucket with a default Object Lock period refuses each put
that has no checksum, and this one does likewise. With `control` it has no such period.
"""

import sys

import bucket

from rig import TMP, call, lines, put, run, verdict


def wants_a_checksum(request: bucket.Request) -> object:
    names = [name.lower() for name in request.headers]
    has_one = any(it == "content-md5" or it.startswith("x-amz-checksum-") for it in names)
    return request.command == "PUT" and not has_one and request.fail(400, "InvalidRequest")


if "control" not in sys.argv:
    bucket.faults.append(wants_a_checksum)
run("apply", "--dir", TMP / "store", "--shards", 4, stdin=lines([{"ops": [put(0, "k", "v")]}]))
done = call("backup", "--dir", TMP / "store", "--to", "s3://bucket/b")
verdict(done.returncode == 0, f"the backup exited {done.returncode} {done.stderr[-170:]}")
