"""A connection should end within a second once the node's certificate has expired.

A node's certificate has 8 s left. A Python client and an `apply` commit before that and 6 s after.
In the control, the Python client is made anew for the later commit.
"""

import json
import subprocess
import sys
import time

from rig import TMP, need, next_line, put, run, serve, spawn, system, verdict
from shardroot import Client, Commit, Error, Tls

run("certs", "--dir", TMP)
(TMP / "index").touch()
(TMP / "ca.conf").write_text(
    f"[ca]\ndefault_ca=x\n[x]\ndatabase={TMP}/index\nnew_certs_dir={TMP}\nrand_serial=yes\n"
    "default_md=sha256\npolicy=p\nx509_extensions=e\n[p]\ncommonName=supplied\n"
    "organizationalUnitName=supplied\n[e]\nsubjectAltName=IP:127.0.0.1\n"
    "extendedKeyUsage=serverAuth,clientAuth\n"
)
ca, key, request = TMP / "ca.pem", TMP / "peer.key", TMP / "csr"
system("openssl", "req", "-new", "-key", key, "-subj", "/CN=node/OU=peer", "-out", request)
expiry = int(time.time()) + 8
system(
    *("openssl", "ca", "-batch", "-notext", "-config", TMP / "ca.conf", "-in", request),
    *("-cert", ca, "-keyfile", TMP / "ca.key", "-out", TMP / "peer.pem"),
    *("-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(expiry))),
)


def flags(role: str) -> list[object]:
    return ["--tls-ca", ca, "--tls-cert", TMP / f"{role}.pem", "--tls-key", TMP / f"{role}.key"]


_, addr = serve(TMP / "store", "--shards", 8, *flags("peer"))
tls = Tls(ca, TMP / "write.pem", TMP / "write.key")
python = Client(addr, timeout=3, tls=tls)
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
rust = spawn("apply", "--addr", addr, "--timeout", "3s", *flags("write"), **pipes)


def rust_commits() -> bool:
    rust.stdin.write(json.dumps({"ops": [put(0, "k", "v")]}).encode() + b"\n")
    rust.stdin.flush()
    return "seq" in next_line(rust)


python.commit(Commit().put(0, "k", "v"))
need(rust_commits(), "apply did not commit")
time.sleep(expiry + 6 - time.time())
need(not rust_commits(), "the Rust client went on too")
if "control" in sys.argv:
    python = Client(addr, timeout=3, tls=tls)
try:
    python.commit(Commit().put(0, "k", "secret"))
except Error as error:
    verdict(True, f"Python got {type(error).__name__}")
verdict(
    False, f"Python committed {time.time() - expiry:.0f} s after the node's certificate expired"
)
