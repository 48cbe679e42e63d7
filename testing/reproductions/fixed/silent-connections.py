"""Without TLS, connections that send nothing should not keep clients out for more than 40 s."""

import resource
import socket
import time
from contextlib import suppress

from rig import TMP, call, run, serve, verdict, within

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
node, addr = serve(TMP / "store", wrap=("prlimit", "--nofile=1024:1024"))
run("put", "--addr", addr, "--shard", 1, "a", "1")
silent = []
for _ in range(1024):  # more than the node has room for
    with suppress(ConnectionError, TimeoutError):
        silent.append(socket.create_connection(("127.0.0.1", int(addr.split(":")[1])), 0.1))
    time.sleep(0.001)


def is_open(connection):
    connection.setblocking(False)
    try:
        while connection.recv(9999):
            pass
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


saved = within(
    40,
    lambda: call("put", "--addr", addr, "--timeout", "2s", "--shard", 1, "a", "2").returncode == 0,
    1,
)
verdict(
    saved,
    f"{sum(map(is_open, silent))} silent connections are still open, and a put {'is saved' if saved else 'fails after 40 s'}",
)
