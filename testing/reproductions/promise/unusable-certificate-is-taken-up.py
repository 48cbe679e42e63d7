"""A certificate that no caller can accept should leave the last valid set in use.

Three sets are copied over a running node's files in turn: a certificate from an authority that
`ca.pem` lacks, a client's certificate, and one that has expired. The control copies a renewed
certificate. It needs `openssl`.
"""

import shutil
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from rig import TMP, call, free_addrs, need, run, serve, system, verdict

control = sys.argv[1:] == ["control"]
certs, foreign, live = TMP / "certs", TMP / "foreign", TMP / "live"
need(shutil.which("openssl"), "this needs openssl")
run("certs", "--dir", certs)
run("certs", "--dir", foreign)
shutil.copytree(certs, live)
(TMP / "uses").write_text("subjectAltName=IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n")
for name, days in ("expired", 0), ("renewed", 90):
    system(
        "openssl",
        "req",
        "-new",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        "/CN=db1/OU=peer",
        "-keyout",
        certs / f"{name}.key",
        "-out",
        TMP / "request",
    )
    system(
        "openssl",
        "x509",
        "-req",
        "-in",
        TMP / "request",
        "-CA",
        certs / "ca.pem",
        "-CAkey",
        certs / "ca.key",
        "-set_serial",
        days + 1,
        "-extfile",
        TMP / "uses",
        "-days",
        days,
        "-out",
        certs / f"{name}.pem",
    )


def tls(folder: Path, role: str) -> list[object]:
    return [
        "--tls-ca",
        folder / "ca.pem",
        "--tls-cert",
        folder / f"{role}.pem",
        "--tls-key",
        folder / f"{role}.key",
    ]


def install(source: Path) -> bool:
    """Whether a new client can commit afterward."""
    for kind in "pem", "key":
        shutil.copy(f"{source}.{kind}", live / f"peer.{kind}")
    time.sleep(1)
    return (
        call(
            "put", "--addr", addr, "--timeout", "2s", "--shard", 1, "k", "v", *tls(certs, "write")
        ).returncode
        == 0
    )


[metrics] = free_addrs(1)
node, addr = serve(TMP / "store", "--shards", 8, "--metrics", metrics, *tls(live, "peer"))
sets = {
    "another authority's": foreign / "peer",
    "a client's": certs / "write",
    "an expired one": certs / "expired",
}
broke, ready = [], []
for name, source in ({"a renewed one": certs / "renewed"} if control else sets).items():
    need(install(certs / "peer"), "the valid set does not work")
    if not install(source):
        broke.append(name)
        with suppress(OSError):
            ready.append(
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{metrics}/readyz", timeout=5)
                .status
            )
verdict(
    not broke,
    f"certificates that the node took up, after which no client could connect: {broke}; /readyz said {ready}",
)
