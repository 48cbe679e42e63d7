"""A caller that sends a whole commit and then shuts its sending side, as `nc -N` does, must be answered.

With `control` it leaves that side open.
"""

import json
import socket
import subprocess
import sys

from pools import Pool

from rig import endpoint, next_line, spawn, verdict

pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])
body = json.dumps({"group": "acme", "ops": [{"op": "add", "key": "n", "by": 1}]})
fields = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"


def is_answered():
    with socket.create_connection(where, timeout=60) as raw:
        raw.sendall(f"POST /v1/apply HTTP/1.1\r\n{fields}\r\n\r\n{body}".encode())
        if "control" not in sys.argv:
            raw.shutdown(socket.SHUT_WR)
        return raw.recv(100).startswith(b"HTTP/1.1 200")


answered = sum(is_answered() for _ in range(20))
verdict(answered == 20, f"{answered} of 20 commits were answered")
