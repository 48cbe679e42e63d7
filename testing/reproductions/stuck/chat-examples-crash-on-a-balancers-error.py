"""The Go and Java examples must ride out a failover behind a load balancer.

The balancer answers the first POST with 502 and a JSON body of its own, as many API gateways do, and
passes the rest on. Each example must then post its line once. It runs those whose compilers are here.
With `control` that body is HTML.
"""

import http.client
import json
import os
import shutil
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from pools import Pool

import rig
from rig import TMP, endpoint, need, next_line, run, spawn, verdict

BODY = (
    b"<h1>Bad Gateway</h1>"
    if "control" in sys.argv
    else json.dumps({"message": "Bad Gateway"}).encode()
)
EXAMPLES = Path(rig.__file__).parents[2] / "examples"
pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
where, fails_once = endpoint(next_line(gateway)["addr"]), threading.Event()


class Balancer(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if body and fails_once.is_set():
            fails_once.clear()
            self.send_response(502)
            self.end_headers()
            return self.wfile.write(BODY)
        onward = http.client.HTTPConnection(*where, timeout=60)
        onward.request(self.command, self.path, body or None, dict(self.headers))
        self.send_response((reply := onward.getresponse()).status)
        self.end_headers()
        for line in reply:
            self.wfile.write(line)

    do_POST = do_GET


balancer = ThreadingHTTPServer(("127.0.0.1", 0), Balancer)
balancer.handle_error = lambda *_: None
threading.Thread(target=balancer.serve_forever, daemon=True).start()
programs = {"go": ["go", "run", EXAMPLES / "chat.go"], "java": ["java", EXAMPLES / "Chat.java"]}
programs = {name: argv for name, argv in programs.items() if shutil.which(name)}
need(programs, "neither Go nor Java is here")
env, ends = (
    os.environ | {"CGO_ENABLED": "0", "GOCACHE": str(TMP / "go"), "GOTOOLCHAIN": "local"},
    {},
)
for name, argv in programs.items():
    fails_once.set()
    room = [f"127.0.0.1:{balancer.server_port}", "acme", name, "ann"]
    done = subprocess.run(
        [*argv, *room], input="hi\n", capture_output=True, text=True, env=env, timeout=170
    )
    need(not fails_once.is_set(), f"{name} posted nothing: {done.stderr[-200:]}")
    [page] = run(
        "apply", *pool.at, stdin=json.dumps({"group": "acme", "scan": {"lane": f"c/{name}"}})
    )
    ends[name] = len(page["entries"]), done.stderr.split("\n")[0][:70]
verdict(all(it == (1, "") for it in ends.values()), f"messages saved, and errors: {ends}")
