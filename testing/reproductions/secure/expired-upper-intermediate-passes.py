"""A client must be shut out once any intermediate of its chain has expired.

The root signed `upper`, which has 8 s left. That signed `middle`, which has hours, and that signed
the client's certificate. The client presents both, and `ca.pem` lists all three. A new `put` runs
before the expiry and 3 s after it. With `control`, `ca.pem` has only the root. Needs openssl.
"""

import subprocess
import sys
import time

from rig import TMP, call, need, run, serve, system, verdict

run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
(TMP / "index").touch()
(TMP / "ca.conf").write_text(
    f"[ca]\ndefault_ca=x\n[x]\ndatabase={TMP}/index\nnew_certs_dir={TMP}\nrand_serial=yes\n"
    "default_md=sha256\npolicy=p\nx509_extensions=e\n[p]\ncommonName=supplied\n"
    "organizationalUnitName=optional\n[e]\nsubjectAltName=IP:127.0.0.1\n"
    "extendedKeyUsage=serverAuth,clientAuth\n"
    "[i]\nbasicConstraints=critical,CA:true\nkeyUsage=keyCertSign\n"
)
ca, request = TMP / "ca.pem", TMP / "csr"


def sign(name: str, subject: str, by: str, kind: str, end: int) -> None:
    system("openssl", "req", "-new", "-key", TMP / f"{name}.key", "-subj", subject, "-out", request)
    system(
        *("openssl", "ca", "-batch", "-notext", "-config", TMP / "ca.conf", "-in", request),
        *("-cert", TMP / f"{by}.pem", "-keyfile", TMP / f"{by}.key", "-out", TMP / f"{name}.pem"),
        *("-extensions", kind, "-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))),
    )


expiry = int(time.time()) + 8
(TMP / "middle.key").write_bytes((TMP / "read.key").read_bytes())
(TMP / "upper.key").write_bytes((TMP / "admin.key").read_bytes())
sign("upper", "/CN=upper", "ca", "i", expiry)
sign("middle", "/CN=middle", "upper", "i", expiry + 9999)
sign("write", "/CN=app/OU=write", "middle", "e", expiry + 9999)
for name in ["write.pem"] + ["ca.pem"] * ("control" not in sys.argv):
    with (TMP / name).open("a") as chain:
        chain.write((TMP / "middle.pem").read_text() + (TMP / "upper.pem").read_text())


def flags(role: str) -> list[object]:
    return ["--tls-ca", ca, "--tls-cert", TMP / f"{role}.pem", "--tls-key", TMP / f"{role}.key"]


def is_saved() -> bool:
    put = "put", "--addr", addr, "--timeout", "2s", "--shard", 0, "k", "v"
    return call(*put, *flags("write")).returncode == 0


_, addr = serve(TMP / "store", "--shards", 8, *flags("peer"))
need(is_saved(), "the client could not commit before the expiry")
time.sleep(expiry + 3 - time.time())
checked = subprocess.getoutput(
    f"openssl verify -CAfile {ca} -untrusted {TMP}/write.pem {TMP}/write.pem"
)
need("expired" in checked, "openssl still takes the chain")
saved = is_saved()
verdict(
    not saved,
    f"3 s after its intermediate expired, a new client's put was {'saved' if saved else 'turned away'}",
)
