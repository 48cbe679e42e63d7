"""The authority is changed as security.md says, on a node with `--tls-crl`. Once the old one has
left `ca.pem`, its callers should be shut out. With `control` its list is taken away first.
"""

import sys
import time
from pathlib import Path

from rig import TMP, call, need, run, serve, verdict, within

old, new = TMP / "old", TMP / "new"


def install(name: str, *sources: Path) -> Path:
    (TMP / "draft").write_bytes(b"".join(it.read_bytes() for it in sources))
    return (TMP / "draft").rename(TMP / name)


def passes(caller: Path) -> bool:
    tls = ("--tls-ca", both, "--tls-cert", caller / "read.pem", "--tls-key", caller / "read.key")
    return call("status", "--addr", addr, "--timeout", "1s", *tls).returncode == 0


for it in (old, new):
    run("certs", "--dir", it)
both = install("both", old / "ca.pem", new / "ca.pem")
files = {"ca": "ca.pem", "crl": "crl.pem", "cert": "peer.pem", "key": "peer.key"}
_, addr = serve(TMP / "s", *(f"--tls-{it}={install(it, old / files[it])}" for it in files))
install("ca", both), install("cert", new / "peer.pem"), install("key", new / "peer.key")
need(within(20, lambda: passes(new) and passes(old)), "the new authority was not taken up")
if "control" in sys.argv:
    install("crl", new / "crl.pem")
install("ca", new / "ca.pem")
time.sleep(1)
is_shut_out = within(5, lambda: not passes(old))
verdict(is_shut_out, f"a caller of the removed authority is shut out: {is_shut_out}")
