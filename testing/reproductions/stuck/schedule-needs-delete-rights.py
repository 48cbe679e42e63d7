"""Scheduled backups should go on with S3 keys that may list, read and write but not delete, as
`backup` by hand does.

Only pruning needs to delete, and backup.md asks for no such right. With `control` the keys may
delete.
"""

import os
import re
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from rig import TMP, call, need, run, serve, verdict, within

objects: dict[str, bytes] = {}


class Bucket(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(*_):
        return None

    def key(self) -> str:
        return urlsplit(self.path).path.removeprefix("/bucket").removeprefix("/")

    def answer(self, status: int, body: bytes = b"") -> None:
        span = (
            re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"] or "")
            if status == 200
            else None
        )
        self.send_response(206 if span else status)
        if span:
            self.send_header("Content-Range", f"bytes {span[1]}-{span[2]}/{len(body)}")
            body = body[int(span[1]) : int(span[2]) + 1]
        for name, value in (
            ("Content-Length", len(body)),
            ("ETag", '"1"'),
            ("Last-Modified", self.date_time_string()),
        ):
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        if self.key():
            return (
                self.answer(200, objects[self.key()]) if self.key() in objects else self.answer(404)
            )
        prefix = parse_qs(urlsplit(self.path).query)["prefix"][0]
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>".format
        entries = "".join(
            entry(key, len(body)) for key, body in sorted(objects.items()) if key.startswith(prefix)
        )
        self.answer(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["If-None-Match"] and self.key() in objects:
            return self.answer(412)
        objects[self.key()] = body
        self.answer(200)

    def do_POST(self) -> None:
        keys = re.findall(
            "<Key>(.*?)</Key>", self.rfile.read(int(self.headers["Content-Length"])).decode()
        )
        if sys.argv[1:] == ["control"]:
            results = [
                (objects.pop(key, None), f"<Deleted><Key>{key}</Key></Deleted>")[1] for key in keys
            ]
        else:
            results = [
                f"<Error><Key>{key}</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
                for key in keys
            ]
        self.answer(200, f"<DeleteResult>{''.join(results)}</DeleteResult>".encode())


server = ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
for name in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[name]
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.server_port}",
    AWS_REGION="none",
    AWS_ACCESS_KEY_ID="key",
    AWS_SECRET_ACCESS_KEY="secret",
)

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
    f"{sum('leases/' in key for key in list(objects))} leases; log: {(TMP / 'serve.log').read_text().partition('cannot back up')[2][:130]}",
)
