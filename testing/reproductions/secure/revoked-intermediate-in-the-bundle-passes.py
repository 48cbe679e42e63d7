"""A certificate is refused once the root's list revokes its intermediate authority (P287).

The node's ca.pem lists the intermediate beside the root. With `control` it has the root alone.
"""

import sys
from datetime import datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives import serialization as forms
from cryptography.hazmat.primitives.asymmetric import ec

from rig import TMP, call, need, run, serve, verdict, within

PEM, SHA = forms.Encoding.PEM, hashes.SHA256()
START, END = datetime.now() - timedelta(2), datetime.now() + timedelta(900)


def authority(label, parent=None):
    key, name = (
        ec.generate_private_key(ec.SECP256R1()),
        x509.Name.from_rfc4514_string(f"CN={label}"),
    )
    signer, issuer = parent or (key, name)
    draft = x509.CertificateBuilder(issuer, name, key.public_key(), len(label), START, END)
    cert = draft.add_extension(x509.BasicConstraints(True, None), True).sign(signer, SHA)
    (home := TMP / label).mkdir()
    (home / "ca.pem").write_bytes(cert.public_bytes(PEM))
    secret = key.private_bytes(PEM, forms.PrivateFormat.PKCS8, forms.NoEncryption())
    (home / "ca.key").write_bytes(secret)
    run("certs", "--dir", home, "--hosts", "127.0.0.1")
    return (key, name), cert


def revoke(serial):
    entry = x509.RevokedCertificateBuilder(serial, START).build()
    draft = x509.CertificateRevocationListBuilder(root[1], START, END).add_revoked_certificate(
        entry
    )
    draft = draft.add_extension(x509.CRLNumber(100 - serial), False)
    (TMP / "draft").write_bytes(draft.sign(root[0], SHA).public_bytes(PEM))
    (TMP / "draft").rename(TMP / "crl.pem")


def tls(name):
    cert, key = TMP / f"{name}.pem", TMP / f"{name}.key"
    return "--tls-ca", TMP / "ca.pem", "--tls-cert", cert, "--tls-key", key


def writes(name):
    return call("put", "--addr", addr, *tls(name), "--shard", 0, "k", "v").returncode == 0


root, top = authority("root")
_, middle = authority("middle", root)
listed = [top] if "control" in sys.argv else [top, middle]
(TMP / "ca.pem").write_bytes(b"".join(it.public_bytes(PEM) for it in listed))
with (TMP / "middle/write.pem").open("ab") as chain:
    chain.write(middle.public_bytes(PEM))
revoke(99)
_, addr = serve(TMP / "store", "--shards", 4, *tls("root/peer"), "--tls-crl", TMP / "crl.pem")
need(writes("middle/write"), "the certificate does not work at first")
revoke(middle.serial_number)
refused = within(6, lambda: not writes("middle/write"), 0.3)
verdict(refused, f"a certificate under a revoked intermediate is refused: {refused}")
