"""A running client must take up a certificate that replaces its own, with no restart.

`apply` starts with a certificate of the role `read`, and its commit is denied. The files are then
replaced with those of `write`, and a commit should be saved within 20 s. With `control` the node is
restarted after that, so that the client needs a new connection.
"""

import shutil
import subprocess
import sys
import time

from rig import (
    TMP,
    free_addrs,
    lines,
    need,
    next_line,
    put,
    run,
    serve,
    spawn,
    stop,
    verdict,
    within,
)

certs = TMP / "certs"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")


def tls(name: str) -> list:
    files = {"ca": "ca.pem", "cert": f"{name}.pem", "key": f"{name}.key"}
    return [it for flag, file in files.items() for it in (f"--tls-{flag}", certs / file)]


def install(role: str) -> None:
    for kind in "key", "pem":
        shutil.copy(certs / f"{role}.{kind}", certs / f"mine.{kind}")


def is_saved() -> bool:
    global answer
    child.stdin.write(lines([{"ops": [put(0, "k", "v")]}]).encode())
    child.stdin.flush()
    answer = next_line(child)
    return "seq" in answer


[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, *tls("peer"), listen=addr)
install("read")
child = spawn("apply", "--addr", addr, *tls("mine"), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
need(not is_saved(), "a reader could commit")
install("write")
time.sleep(1)  # The files are read at most five times a second.
run("put", "--addr", addr, "--shard", 0, "k", "v", *tls("mine"))
if "control" in sys.argv:
    stop(node)
    serve(TMP / "store", *tls("peer"), listen=addr)
verdict(within(20, is_saved, 1), f"with the files of `write`, the commit gave {answer}")
