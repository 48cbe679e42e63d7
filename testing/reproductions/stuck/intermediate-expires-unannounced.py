"""The metric behind the certificate alert must show when the node's certificates stop working.

`ca.pem` has a root and an intermediate with 10 s left, which signed the node's and the client's
certificates, good for a year. Each presents only its own. Either a put still works after the
expiry, or `shardroot_certificate_expiry_seconds` must have shown it. With `control`, the node's own
certificate ends at that time too. Needs openssl.
"""

import sys
import time
import urllib.request

from rig import TMP, call, free_addrs, need, run, serve, system, verdict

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


expiry = int(time.time()) + 10
year = expiry + 365 * 86400
(TMP / "middle.key").write_bytes((TMP / "read.key").read_bytes())
sign("middle", "/CN=middle", "ca", "i", expiry)
sign("write", "/CN=app/OU=write", "middle", "e", year)
sign("peer", "/CN=node/OU=peer", "middle", "e", expiry if "control" in sys.argv else year)
ca.write_text(ca.read_text() + (TMP / "middle.pem").read_text())


def flags(role: str) -> list[object]:
    return ["--tls-ca", ca, "--tls-cert", TMP / f"{role}.pem", "--tls-key", TMP / f"{role}.key"]


def put():
    return call("put", "--addr", addr, "--timeout", "2s", "--shard", 0, "k", "v", *flags("write"))


def metric(name: str) -> float:
    text = urllib.request.urlopen(f"http://{port}/metrics").read().decode()
    return next(
        float(it.split()[-1]) for it in text.splitlines() if it.startswith(f"shardroot_{name}")
    )


[port] = free_addrs(1)
_, addr = serve(TMP / "store", "--shards", 8, "--metrics", port, *flags("peer"))
need(put().returncode == 0, "the client could not commit before the expiry")
days = (metric("certificate_expiry_seconds") - time.time()) / 86400
time.sleep(expiry + 3 - time.time())
after = put()
verdict(
    after.returncode == 0 or days < 14,
    f"the metric gave {days:.0f} days, and seconds later a put gave {after.returncode} {after.stderr[-260:]!r}; "
    f"ready is {metric('ready')}, certificates_refused {metric('certificates_refused')}",
)
