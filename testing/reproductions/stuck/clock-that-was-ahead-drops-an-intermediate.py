"""A node whose clock was ahead must trust its authorities again once it is right.

`ca.pem` has a root and an intermediate with an hour left, which signed a client's certificate. The
node's clock is two hours ahead for one call, and is then put right. With `control` it is ahead by
ten minutes. Needs openssl and cc.
"""

import sys
import time

from rig import TMP, call, need, run, serve, system, verdict, within

from harness.clock import Clock

run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
clock = Clock(TMP)
(TMP / "index").touch()
(TMP / "ca.conf").write_text(
    f"[ca]\ndefault_ca=x\n[x]\ndatabase={TMP}/index\nnew_certs_dir={TMP}\nrand_serial=yes\n"
    "default_md=sha256\npolicy=p\nx509_extensions=e\n[p]\ncommonName=supplied\n"
    "organizationalUnitName=optional\n[e]\nextendedKeyUsage=clientAuth\n"
    "[i]\nbasicConstraints=critical,CA:true\nkeyUsage=keyCertSign\n"
)
ca, request = TMP / "ca.pem", TMP / "csr"


def sign(name: str, subject: str, by: str, kind: str) -> None:
    end = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + 3600))
    system("openssl", "req", "-new", "-key", TMP / f"{name}.key", "-subj", subject, "-out", request)
    system(
        *("openssl", "ca", "-batch", "-notext", "-config", TMP / "ca.conf", "-in", request),
        *("-cert", TMP / f"{by}.pem", "-keyfile", TMP / f"{by}.key", "-out", TMP / f"{name}.pem"),
        *("-extensions", kind, "-enddate", end),
    )


def flags(role: str) -> list[object]:
    return ["--tls-ca", ca, "--tls-cert", TMP / f"{role}.pem", "--tls-key", TMP / f"{role}.key"]


def is_saved() -> bool:
    put = "put", "--addr", addr, "--timeout", "2s", "--shard", 0, "k", "v"
    return call(*put, *flags("write")).returncode == 0


def shift(seconds: int) -> None:
    clock.shift(seconds)
    time.sleep(0.3)  # The files are read at most five times a second.


(TMP / "middle.key").write_bytes((TMP / "read.key").read_bytes())
sign("middle", "/CN=middle", "ca", "i")
sign("write", "/CN=app/OU=write", "middle", "e")
ca.write_text(ca.read_text() + (TMP / "middle.pem").read_text())
_, addr = serve(TMP / "store", "--shards", 8, *flags("peer"), wrap=clock.wrap)
need(within(30, is_saved), "the client could not commit at first")
shift(600 if "control" in sys.argv else 7200)
is_saved()
shift(0)
saved = within(30, is_saved)
verdict(saved, f"with the clock right again, a put was {'saved' if saved else 'turned away'}")
