"""With keys that may not delete, "nothing is pruned" (backup.md). So a prune, which then
fails, must leave the backups as they were. With `control` it is a dry run.
"""

import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from rig import TMP, call, lines, put, run, verdict

objects: dict[str, bytes] = {}


class Bucket(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(*_):
        return None

    def key(self) -> str:
        return urlsplit(self.path).path.removeprefix("/bucket").removeprefix("/")

    def answer(self, status: int, body: bytes = b"") -> None:
        if part := status == 200 and self.headers["Range"]:
            first, last = map(int, part.removeprefix("bytes=").split("-"))
            status, part, body = 206, f"bytes {first}-{last}/{len(body)}", body[first : last + 1]
        self.send_response(status)
        if part:
            self.send_header("Content-Range", part)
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

    def do_DELETE(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"] or 0))
        self.answer(403, b"<Error><Code>AccessDenied</Code></Error>")

    do_POST = do_DELETE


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
packs = sum("packs/" in key for key in objects)
prune = call(
    "backup", "prune", "--from", place, "--keep", 1, *["--dry-run"] * ("control" in sys.argv)
)
left = [it["backup"] for it in run("backup", "list", "--from", place)]
restore = call("restore", "--from", place, "--backup", 1, "--dir", TMP / "first")
verdict(
    restore.returncode == 0,
    f"prune exits {prune.returncode} and removes none of {packs} packs; backups left: {left}; {restore.stderr[-120:] * (restore.returncode > 0)}",
)
