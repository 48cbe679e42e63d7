"""While its certificate files hang, a client goes on with the last valid set (security.md).

A pipe with no writer stands for a mount that hangs. With `control` the file is only replaced.
With `rust` the client is `apply`.
"""

import os
import shutil
import subprocess
import sys
import threading
import time

import shardroot
from rig import TMP, lines, next_line, put, run, serve, spawn, verdict_now

certs = TMP / "certs"
run("certs", "--dir", certs)


def tls(role: str) -> list[object]:
    return [
        "--tls-ca",
        certs / "ca.pem",
        "--tls-cert",
        certs / f"{role}.pem",
        "--tls-key",
        certs / f"{role}.key",
    ]


_, addr = serve(TMP / "store", "--shards", 8, *tls("peer"))
client = shardroot.Client(addr, timeout=2, tls=shardroot.Tls(*tls("write")[1::2]))
apply = spawn(
    "apply", "--addr", addr, *tls("write"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
)
saved = []


def commit() -> None:
    if "rust" in sys.argv:
        apply.stdin.write(lines([{"ops": [put(1, "k", "v")]}]).encode())
        saved.append(next_line(apply)["seq"])
    else:
        saved.append(client.commit(shardroot.Commit().put(1, "k", "v")).seq)


commit()
shutil.copy(certs / "write.pem", TMP / "new") if "control" in sys.argv else os.mkfifo(TMP / "new")
os.rename(TMP / "new", certs / "write.pem")
time.sleep(2)
second = threading.Thread(target=commit, daemon=True)
second.start()
second.join(15)
verdict_now(
    len(saved) == 2,
    f"saved {saved}; after 15 s a commit with a timeout of 2 s still waits: {second.is_alive()}",
)
