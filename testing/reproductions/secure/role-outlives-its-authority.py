"""A connection should lose its role soon after its certificate's authority is removed, which is the
only way to revoke one.
"""

import shutil
import subprocess
from contextlib import suppress

from rig import TMP, call, lines, need, next_line, put, serve, spawn, verdict, within

old, new, live = TMP / "old", TMP / "new", TMP / "live"
for folder in (old, new):
    need(
        call("certs", "--dir", folder, "--hosts", "127.0.0.1").returncode == 0,
        "no certificates were made",
    )
shutil.copytree(old, live)


def tls(folder, role):
    return [
        "--tls-ca",
        folder / "ca.pem",
        "--tls-cert",
        folder / f"{role}.pem",
        "--tls-key",
        folder / f"{role}.key",
    ]


node, addr = serve(TMP / "store", "--shards", 8, *tls(live, "peer"))
client = spawn(
    "apply",
    "--addr",
    addr,
    "--timeout",
    "3s",
    *tls(old, "write"),
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)


def is_saved() -> bool:
    with suppress(OSError):
        client.stdin.write(lines([{"ops": [put(1, "k", "v")]}]).encode())
        client.stdin.flush()
    return "root" in (next_line(client) or {})


need(is_saved(), "the first commit failed")
for name in ("ca.pem", "peer.pem", "peer.key"):
    shutil.copy(new / name, live / name)
need(
    within(10, lambda: call("status", "--addr", addr, *tls(new, "read")).returncode == 0),
    "the node did not take the new authority",
)
need(
    call("status", "--addr", addr, *tls(old, "read")).returncode,
    "the old authority still opens connections",
)
has_ended = within(70, lambda: not is_saved(), 2)
verdict(
    has_ended,
    "the old certificate's connection "
    + ("was ended" if has_ended else "still commits 70 s after its authority was removed"),
)
