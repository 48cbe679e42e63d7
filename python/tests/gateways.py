"""A running gateway, called through the standard library as any language would."""

import json
import signal
import socket
from contextlib import closing
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection

from conftest import SHARDROOT

JSON = {"Content-Type": "application/json"}


class Gateway:
    def __init__(self, processes, addrs, *flags, **streams):
        self.processes, self.addr, self.streams = processes, "127.0.0.1:0", streams
        self.argv = [SHARDROOT, "gateway", "--addr", addrs, *flags]
        self.start()

    def start(self):
        self.process = self.processes.start([*self.argv, "--listen", self.addr], **self.streams)
        self.ready = json.loads(self.process.stdout.readline())
        self.addr = self.ready["addr"]

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        return self.process.wait()

    def open(self, method, path, body=None, headers=JSON, tls=None):
        """Sends a request, and gives its connection."""
        options = {"context": tls} if tls else {}
        connection = (HTTPSConnection if tls else HTTPConnection)(self.addr, timeout=90, **options)
        connection.request(method, path, body, headers)
        return connection

    def call(self, *args, **options):
        with closing(self.open(*args, **options)) as connection:
            response = connection.getresponse()
            return response.status, response.read().decode()

    def apply(self, request, query="", headers=JSON, tls=None, key=None):
        body = request if isinstance(request, bytes) else json.dumps(request)
        headers = headers if key is None else {**headers, "Idempotency-Key": key}
        status, text = self.call("POST", "/v1/apply" + query, body, headers, tls)
        return status, json.loads(text)

    def watch(self, query, **options):
        """The status and lines of a feed that ends."""
        status, text = self.call("GET", "/v1/watch?" + query, **options)
        return status, [json.loads(line) for line in text.splitlines()]

    def dial(self, sent=b""):
        host, port = self.addr.split(":")
        raw = socket.create_connection((host, int(port)), timeout=90)
        raw.sendall(sent)
        return raw

    def metric(self, name):
        lines = self.call("GET", "/metrics")[1].splitlines()
        return next(
            int(it.split()[-1]) for it in lines if it.startswith(f"shardroot_gateway_{name} ")
        )


def head(length, *more):
    fields = ["Host: localhost", "Content-Type: application/json", f"Content-Length: {length}"]
    return "\r\n".join(["POST /v1/apply HTTP/1.1", *fields, *more, "", ""]).encode()


def answer(raw):
    response = HTTPResponse(raw)
    response.begin()
    return response.status, json.load(response)
