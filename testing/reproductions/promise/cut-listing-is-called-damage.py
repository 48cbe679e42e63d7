"""Only an answer about the object itself is damage. A server says that a listing goes on, and gives no
token for the rest. `check` may fail, but must not call whole backups damaged. With `control` nothing is cut.
"""

import re
import sys

import bucket

from rig import TMP, call, lines, need, put, run, verdict

for n in range(6):
    run(
        "apply",
        "--dir",
        TMP / "store",
        "--shards",
        4,
        stdin=lines([{"ops": [put(0, f"k{n}", "v")]}]),
    )
    run("backup", "--dir", TMP / "store", "--to", "s3://bucket/b")
need(call("backup", "check", "--from", "s3://bucket/b").returncode == 0, "they are not whole")
answer = bucket.Request.answer


def cut_short(request: bucket.Request, status: int, body: bytes = b"", span: str = "") -> bool:
    if len(rows := re.findall(b"<Contents>.*?</Contents>", body)) > 4:
        more = b"<IsTruncated>true</IsTruncated>"
        body = b"<ListBucketResult>" + more + b"".join(rows[:4]) + b"</ListBucketResult>"
    return answer(request, status, body, span)


if "control" not in sys.argv:
    bucket.Request.answer = cut_short
done = call("backup", "check", "--from", "s3://bucket/b")
count = done.stdout.count('"damaged"')
verdict(not count, f"check exited {done.returncode}, and called {count} whole objects damaged")
