"""The Python client should read replaced certificates for new connections. Needs it installed from
the code under test: `pip install ./python`.
"""

import os
import shutil
import subprocess

from rig import (
    TMP,
    cleanup,
    end,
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
)

os.environ["GRPC_VERBOSITY"] = "NONE"
try:
    from shardroot import Client, Commit, Error, Tls
except ImportError:
    end("cannot tell: pip install ./python first", 2)

certs, new = TMP / "certs", TMP / "new"
run("certs", "--dir", certs)
run("certs", "--dir", new)


def files(role):
    return (certs / "ca.pem", certs / f"{role}.pem", certs / f"{role}.key")


def flags(role):
    return [
        word
        for pair in zip(("--tls-ca", "--tls-cert", "--tls-key"), files(role), strict=False)
        for word in pair
    ]


node, addr = serve(TMP / "store", "--shards", 8, *flags("peer"), listen=free_addrs(1)[0])
python = cleanup.enter_context(Client(addr, timeout=15, tls=Tls(*files("write"))))
rust = spawn(
    "apply", "--addr", addr, *flags("write"), stdin=subprocess.PIPE, stdout=subprocess.PIPE
)


def command_line_commits():
    os.write(rust.stdin.fileno(), lines([{"ops": [put(1, "b", "v")]}]).encode())
    return "root" in (next_line(rust) or {})


python.commit(Commit().put(1, "a", "1"))
need(command_line_commits(), "the command line could not commit")

# The three steps of security.md, then its restart.
(certs / "ca.pem").write_text((certs / "ca.pem").read_text() + (new / "ca.pem").read_text())
for name in ("peer.key", "peer.pem", "write.key", "write.pem", "ca.pem"):
    shutil.copy(new / name, certs / name)
stop(node)
serve(TMP / "store", *flags("peer"), listen=addr)

need(command_line_commits(), "the command line did not follow the change")
try:
    python.commit(Commit().put(1, "a", "2"))
except Error as error:
    verdict(
        False,
        f"the command line follows a change of authority, but Python gets {type(error).__name__}: {error}",
    )
verdict(True, "both clients follow a change of authority")
