"""A connection must end once the node's intermediate has expired, also if only `ca.pem` lists it.

`ca.pem` has a root and an intermediate with 10 s left, which signed the node's certificate. The
node presents only its own. A Python client, whose certificate the root signed, commits before the
expiry and 3 s after it. With `control` the node presents the intermediate too. Needs openssl.
"""

import sys
import time

from rig import TMP, need, run, serve, system, verdict_now
from shardroot import Client, Commit, Error, Tls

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
(TMP / "middle.key").write_bytes((TMP / "read.key").read_bytes())
sign("middle", "/CN=middle", "ca", "i", expiry)
sign("peer", "/CN=node/OU=peer", "middle", "e", expiry + 9999)
for file in [ca] + [TMP / "peer.pem"] * ("control" in sys.argv):
    file.write_text(file.read_text() + (TMP / "middle.pem").read_text())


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
need(not is_saved(connect()), "a new client still takes the node")
saved = is_saved(client)
verdict_now(
    not saved,
    f"a new client is turned away, and the old one's commit {'was saved' if saved else 'failed'}",
)
