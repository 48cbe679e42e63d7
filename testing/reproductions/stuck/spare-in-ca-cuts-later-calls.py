"""A spare intermediate in `ca.pem` "ends only the connections that are open as it expires"
(security.md).

Clients' certificates come from an authority of their own, which only the nodes list. The clients'
`ca.pem` has the nodes' root, and an intermediate that nobody uses and that expired 3 s ago. A dump
is read slowly. With `control` that intermediate has a day left. Needs openssl.
"""

import subprocess
import sys
import time

from rig import TMP, lines, put, run, serve, spawn, system, verdict

run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
run("certs", "--dir", clients := TMP / "clients", "--hosts", "127.0.0.1")
root = (TMP / "ca.pem").read_text()
(TMP / "both.pem").write_text(root + (clients / "ca.pem").read_text())
own = "--tls-ca", TMP / "both.pem", "--tls-cert", TMP / "peer.pem", "--tls-key", TMP / "peer.key"
_, addr = serve(TMP / "store", "--shards", 8, *own)
mine = TMP if "same" in sys.argv else clients
tls = "--tls-ca", TMP / "ca.pem", "--tls-cert", mine / "admin.pem", "--tls-key", mine / "admin.key"
KEYS = 4000
run(
    "apply",
    "--addr",
    addr,
    *tls,
    stdin=lines({"ops": [put(n % 8, f"k{n}", "v" * 16000)]} for n in range(KEYS)),
)

(TMP / "index").touch()
(TMP / "ca.conf").write_text(
    f"[ca]\ndefault_ca=x\n[x]\ndatabase={TMP}/index\nnew_certs_dir={TMP}\nrand_serial=yes\n"
    "default_md=sha256\npolicy=p\nx509_extensions=i\n[p]\ncommonName=supplied\n"
    "[i]\nbasicConstraints=critical,CA:true\nkeyUsage=keyCertSign\n"
)


def date(s):
    return time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + s))


system(
    "openssl", "req", "-new", "-key", TMP / "read.key", "-subj", "/CN=spare", "-out", TMP / "csr"
)
system(
    *("openssl", "ca", "-batch", "-notext", "-config", TMP / "ca.conf", "-in", TMP / "csr"),
    *("-cert", TMP / "ca.pem", "-keyfile", TMP / "ca.key", "-out", TMP / "spare.pem"),
    *("-startdate", date(-9999), "-enddate", date(86400 if "control" in sys.argv else -3)),
)
(TMP / "ca.pem").write_text(root + (TMP / "spare.pem").read_text())

dump, count = spawn("dump", "--addr", addr, *tls, stdout=subprocess.PIPE, stderr=subprocess.PIPE), 0
for line in dump.stdout:
    count += b'"key"' in line
    time.sleep(0.002)
error = dump.stderr.read().decode().strip().split("\n")[-1]
verdict(
    dump.wait() == 0 and count == KEYS,
    f"the dump gave {count} of {KEYS} keys and exit {dump.returncode}: {error}",
)
