"""An object that merely lies beside the places in a bucket must not stop `cluster restore`. This
one's key has two slashes in a row, as after `aws s3 cp notes.txt $PREFIX/`. With `control` it has
one.
"""

import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from rig import Cluster, call, need, run, verdict, within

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
        query = parse_qs(urlsplit(self.path).query)
        prefix, entries = query["prefix"][0], {}
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>".format
        for key, body in sorted(objects.copy().items()):
            first, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash and "delimiter" in query:
                entries[f"<CommonPrefixes><Prefix>{prefix}{first}/</Prefix></CommonPrefixes>"] = 1
            elif key.startswith(prefix):
                entries[entry(key, len(body))] = 1
        self.answer(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())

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

cluster = Cluster("--backup-to", "s3://bucket/prod", "--backup-every", "1s").form()
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
restore = ("cluster", "restore", "--from", "s3://bucket/prod", "--dry-run")
need(within(30, lambda: call(*restore).returncode == 0), "no backup was made")
objects["prod/notes.txt" if "control" in sys.argv else "prod//notes.txt"] = b"x"
done = call(*restore)
verdict(done.returncode == 0, f"cluster restore exits {done.returncode}: {done.stderr}")
