"""After the first, requests to S3 should be "retried for at least a minute" (backup.md), also
the one that writes the record.

The server stores the record and then resets that one connection, as a restart or a load balancer
does. With `control` it does that to a pack instead.
"""

import os
import socket
import struct
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from rig import TMP, call, lines, need, put, run, verdict

objects: dict[str, bytes] = {}
to_reset = ["packs/" if "control" in sys.argv else "backups/"]


class Bucket(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(*_):
        return None

    def key(self) -> str:
        return urlsplit(self.path).path.removeprefix("/bucket").removeprefix("/")

    def answer(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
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
        if not (to_reset and to_reset[0] in self.key()):
            return self.answer(200)
        to_reset.clear()
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        os.close(self.connection.detach())
        self.close_connection = True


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

run("apply", "--dir", TMP / "store", "--shards", 8, stdin=lines([{"ops": [put(1, "k", "v")]}]))
began = time.monotonic()
backup = call("backup", "--dir", TMP / "store", "--to", "s3://bucket/p0")
need(not to_reset, f"no connection was reset: {backup.stderr}")
states = [it["state"] for it in run("backup", "list", "--from", "s3://bucket/p0")]
verdict(
    backup.returncode == 0,
    f"backup exits {backup.returncode} after {time.monotonic() - began:.1f} s, and list says {states}: {backup.stderr[-130:]}",
)
