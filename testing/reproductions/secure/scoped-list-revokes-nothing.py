"""A certificate that a node's list names is refused, or else the list is (P287).

The list has an issuing distribution point, for authorities only. With `signer` it has none, and its
intermediate may not sign lists: then no other certificate may be shut out. `control` has neither.
"""

import sys
from datetime import datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives import serialization as forms

from rig import TMP, call, free_addrs, run, spawn, system, verdict, within

root, home = TMP / "root", TMP / "middle"
run("certs", "--dir", root, "--hosts", "127.0.0.1")
home.mkdir()
curve = "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"
system("openssl", "genpkey", *curve, "-out", home / "ca.key")
issue = (
    *("openssl", "req", "-x509", "-key", home / "ca.key", "-out", home / "ca.pem", "-days", 900),
    *("-CA", root / "ca.pem", "-CAkey", root / "ca.key", "-subj", "/CN=middle", "-addext"),
)
system(*issue, "keyUsage=keyCertSign,cRLSign")
run("certs", "--dir", home, "--hosts", "127.0.0.1")
if "signer" in sys.argv:
    system(*issue, "keyUsage=keyCertSign")
for name in ("read", "write", "peer"):
    with (home / f"{name}.pem").open("ab") as chain:
        chain.write((home / "ca.pem").read_bytes())

victim = x509.load_pem_x509_certificate((home / "write.pem").read_bytes())
start, end = datetime.now() - timedelta(2), datetime.now() + timedelta(900)
draft = x509.CertificateRevocationListBuilder(victim.issuer, start, end)
draft = draft.add_extension(x509.CRLNumber(1), False).add_revoked_certificate(
    x509.RevokedCertificateBuilder(victim.serial_number, start).build()
)
if not sys.argv[1:]:
    point = [x509.UniformResourceIdentifier("http://example.invalid/1.crl")]
    scope = x509.IssuingDistributionPoint(point, None, False, True, None, False, False)
    draft = draft.add_extension(scope, True)
key = forms.load_pem_private_key((home / "ca.key").read_bytes(), None)
(TMP / "crl.pem").write_bytes(draft.sign(key, hashes.SHA256()).public_bytes(forms.Encoding.PEM))


def tls(stem):
    return "--tls-ca", root / "ca.pem", "--tls-cert", f"{stem}.pem", "--tls-key", f"{stem}.key"


def reads(name):
    get = "get", "--addr", addr, "--shard", 0, "k", "--timeout", "2s"
    return call(*get, *tls(home / name)).returncode == 0


(addr,) = free_addrs(1)
flags = "--listen", addr, "--shards", 4, *tls(home / "peer"), "--tls-crl", TMP / "crl.pem"
node = spawn("serve", "--dir", TMP / "store", *flags)
within(20, lambda: node.poll() is not None or reads("read"), 0.3)
if node.poll() is not None:
    verdict("control" not in sys.argv, "the list is refused")
served = reads("read"), reads("write")
verdict(served == (True, False), f"the sound and the revoked certificate are served: {served}")
