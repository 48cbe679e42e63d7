"""A connection must end once an intermediate that it needs has expired, whatever the node needs.

The node trusts its issuer as a root. A Python client trusts only another root, which has signed
that issuer for 8 s more by the client's clock. The node presents that cross-certificate, and its
clock is a minute ahead. With `listed` it is in the client's `ca.pem` instead. The client commits
before the expiry and 3 s after it. With `control` the clocks agree. Needs openssl and cc.
"""

import sys
import time

from rig import TMP, need, run, serve, system, verdict_now
from shardroot import Client, Commit, Error, Tls

from harness.clock import Clock

run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
clock = Clock(TMP, 0 if "control" in sys.argv else 60)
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


expiry, key, roots = int(time.time()) + 8, TMP / "middle.key", TMP / "roots.pem"
key.write_bytes((TMP / "read.key").read_bytes())
system("openssl", "req", "-x509", "-key", key, "-subj", "/CN=middle", "-out", roots)
roots.write_text(roots.read_text() + ca.read_text())
sign("middle", "/CN=middle", "ca", "i", expiry)
sign("peer", "/CN=node/OU=peer", "middle", "e", expiry + 9999)
with (ca if "listed" in sys.argv else TMP / "peer.pem").open("a") as file:
    file.write((TMP / "middle.pem").read_text())


def connect() -> Client:
    return Client(addr, timeout=2, tls=Tls(ca, TMP / "write.pem", TMP / "write.key"))


def is_saved(client: Client) -> bool:
    try:
        return bool(client.commit(Commit().put(0, "k", "v")))
    except Error:
        return False


tls = "--tls-cert", TMP / "peer.pem", "--tls-key", TMP / "peer.key", "--tls-ca", roots
_, addr = serve(TMP / "store", "--shards", 8, *tls, wrap=clock.wrap)
run("put", "--addr", addr, "--shard", 0, "k", "v", *tls)
before = is_saved(client := connect())
need(before or not sys.argv[1:], "the client could not commit before the expiry")
need(time.time() < expiry, "the machine is too slow")
time.sleep(expiry + 3 - time.time())
need(not is_saved(connect()), "a new client still takes the node")
after = is_saved(client)
verdict_now(not after, f"saved before the expiry: {before}, and after it: {after}")
