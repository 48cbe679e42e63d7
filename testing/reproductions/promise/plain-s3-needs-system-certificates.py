"""The manual asks only for `AWS_*` settings. A small container image has no system certificates, and its
bucket is at an http:// address, which needs none. With `control` the machine's are there.
"""

import os
import sys

import bucket  # noqa: F401

from rig import TMP, call, lines, put, run, verdict

run("apply", "--dir", TMP / "store", "--shards", 4, stdin=lines([{"ops": [put(0, "k", "v")]}]))
if "control" not in sys.argv:
    (TMP / "none").mkdir()
    (TMP / "none.pem").touch()
    os.environ.update(SSL_CERT_DIR=str(TMP / "none"), SSL_CERT_FILE=str(TMP / "none.pem"))
done = call("backup", "--dir", TMP / "store", "--to", "s3://bucket/b")
verdict(done.returncode == 0, f"the backup exited {done.returncode} {done.stderr[-190:]}")
