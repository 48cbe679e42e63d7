"""A spare intermediate in `ca.pem` "ends only the connections that are open as it expires"
(security.md).

The node's intermediate has been renewed with the same name and key, and the new one was appended to
`ca.pem`. The old one has 10 s left. A Python client commits before that expiry and 3 s after it.
With `control` the new one comes first in the file. Needs openssl.
"""

import sys
import time

from rig import TMP, need, run, serve, system, verdict_now
from shardroot import Client, Commit, Error, Tls

run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
(TMP / "index").touch()
(TMP / "ca.conf").write_text(
    f"[ca]\ndefault_ca=x\n[x]\ndatabase={TMP}/index\nnew_certs_dir={TMP}\nrand_serial=yes\n"
    "default_md=sha256\nunique_subject=no\npolicy=p\nx509_extensions=e\n[p]\ncommonName=supplied\n"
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
(TMP / "middle.key").write_bytes((TMP / "read.key").read_bytes())
sign("middle", "/CN=middle", "ca", "i", expiry)
sign("peer", "/CN=node/OU=peer", "middle", "e", expiry + 9999)
both = [(TMP / "middle.pem").read_text()]
sign("middle", "/CN=middle", "ca", "i", expiry + 9999)
both.insert(0 if "control" in sys.argv else 1, (TMP / "middle.pem").read_text())
ca.write_text(ca.read_text() + "".join(both))


def connect() -> Client:
    return Client(addr, timeout=2, tls=Tls(ca, TMP / "write.pem", TMP / "write.key"))


def is_saved(client: Client) -> bool:
    try:
        return bool(client.commit(Commit().put(0, "k", "v")))
    except Error:
        return False


tls = "--tls-ca", ca, "--tls-cert", TMP / "peer.pem", "--tls-key", TMP / "peer.key"
_, addr = serve(TMP / "store", "--shards", 8, *tls)
need(is_saved(client := connect()), "the client could not commit before the expiry")
time.sleep(expiry + 3 - time.time())
old, new = is_saved(client), is_saved(connect())
verdict_now(old and new, f"saved by the connected client: {old}, and by a new one: {new}")
