"""Just enough of S3 for backups and restores, on loopback. Importing it points `AWS_*` at it."""

import os
import re
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

objects: dict[str, bytes] = {}
# Each sees a request before the bucket does, and returns true if it has dealt with it.
faults: list[Callable[["Request"], object]] = []


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    @property
    def key(self) -> str:
        return unquote(urlsplit(self.path).path).removeprefix("/bucket").lstrip("/")

    def answer(self, status: int, body: bytes = b"", span: str = "") -> bool:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", self.date_time_string())
        if span:
            self.send_header("Content-Range", span)
        self.end_headers()
        self.wfile.write(body)
        return True

    def fail(self, status: int, code: str) -> bool:
        return self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

    def serve(self) -> None:
        self.body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        if not any(fault(self) for fault in faults):
            {"GET": self.get, "PUT": self.put}.get(self.command, self.delete)()

    do_GET = do_PUT = do_POST = do_DELETE = serve

    def put(self) -> object:
        if self.headers["If-None-Match"] and self.key in objects:
            return self.fail(412, "PreconditionFailed")
        objects[self.key] = self.body
        return self.answer(200)

    def delete(self, error: str = "") -> object:
        """With an `error`, each key of a batch fails with that."""
        if self.command == "DELETE":
            objects.pop(self.key, None)
            return self.answer(204)
        rows = ""
        for key in re.findall("<Key>(.*?)</Key>", self.body.decode()):
            if error:
                why = f"<Code>{error}</Code><Message>{error}</Message>"
                rows += f"<Error><Key>{key}</Key>{why}</Error>"
            else:
                objects.pop(key, None)
                rows += f"<Deleted><Key>{key}</Key></Deleted>"
        return self.answer(200, f"<DeleteResult>{rows}</DeleteResult>".encode())

    def list(self) -> object:
        query = parse_qs(urlsplit(self.path).query)
        prefix = query.get("prefix", [""])[0]

        def row(key: str, body: bytes) -> str:
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                return f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
            date = "<LastModified>2020-01-01T00:00:00Z</LastModified>"
            return f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>{date}</Contents>"

        found = [it for it in sorted(objects.copy().items()) if it[0].startswith(prefix)]
        rows = "".join(dict.fromkeys(row(*it) for it in found))
        return self.answer(200, f"<ListBucketResult>{rows}</ListBucketResult>".encode())

    def get(self) -> object:
        if not self.key:
            return self.list()
        if (body := objects.get(self.key)) is None:
            return self.fail(404, "NoSuchKey")
        if not self.headers["Range"]:
            return self.answer(200, body)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        last = min(last, len(body) - 1)
        return self.answer(206, body[first : last + 1], f"bytes {first}-{last}/{len(body)}")


def deny_deletes(request: Request) -> bool:
    return request.command in ("POST", "DELETE") and request.fail(403, "AccessDenied")


server = ThreadingHTTPServer(("127.0.0.1", 0), Request)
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
