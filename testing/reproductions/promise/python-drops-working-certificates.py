"""While its files make no valid set, a Python client should go on with the last valid one
(security.md), as Rust's does.

Two sets are copied over a working client's files: a certificate of another authority, and the same
files saved with a byte order mark, which nodes and the command line accept. It needs the Python
client. The control copies a renewed certificate.
"""

import shutil
import sys
import time
from pathlib import Path

import shardroot
from rig import TMP, need, run, serve, verdict

certs, foreign, marked, renewed, live = (
    TMP / name for name in ("certs", "foreign", "marked", "renewed", "live")
)
run("certs", "--dir", certs)
run("certs", "--dir", foreign)
shutil.copy(certs / "ca.pem", foreign)
for folder in marked, renewed, live:
    shutil.copytree(certs, folder)
run("certs", "--dir", renewed)
names = "ca.pem", "write.pem", "write.key"
for name in names:
    (marked / name).write_bytes(b"\xef\xbb\xbf" + (certs / name).read_bytes())
_, addr = serve(
    TMP / "store",
    "--shards",
    8,
    "--tls-ca",
    certs / "ca.pem",
    "--tls-cert",
    certs / "peer.pem",
    "--tls-key",
    certs / "peer.key",
)
run(
    "put",
    "--addr",
    addr,
    "--shard",
    1,
    "k",
    "v",
    "--tls-ca",
    marked / "ca.pem",
    "--tls-cert",
    marked / "write.pem",
    "--tls-key",
    marked / "write.key",
)


def install(folder: Path) -> None:
    for name in names:
        shutil.copy(folder / name, live)


failed = {}
for folder in [renewed] if sys.argv[1:] == ["control"] else [foreign, marked]:
    install(certs)
    with shardroot.Client(
        addr, timeout=3, tls=shardroot.Tls(*(live / name for name in names))
    ) as client:
        need(client.get(1, "k"), "the valid set does not work")
        install(folder)
        time.sleep(1.5)
        try:
            client.get(1, "k")
        except shardroot.Error as error:
            failed[folder.name] = type(error).__name__
verdict(not failed, f"sets after which a client with a working connection failed: {failed}")
