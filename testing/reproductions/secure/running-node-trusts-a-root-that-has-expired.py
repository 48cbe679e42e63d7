"""A connection ends once "its authority has expired" (security.md, bug 1010).

A node's only root expires while it runs. A caller, whose own `ca.pem` has a longer-lived certificate
of that key, then connects and commits. With `control` the node is restarted first. Needs openssl.
"""

import os
import sys
import time

from rig import TMP, call, kill, need, run, serve, spawn, system, verdict

from harness import launch

os.chdir(TMP)
run("certs", "--dir", "c")
(TMP / "index").touch()
(TMP / "ca.cnf").write_text(
    "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\n"
    "default_md=sha256\npolicy=p\n[p]\ncommonName=supplied\n[x]\nbasicConstraints=critical,CA:true\n"
)
end = time.time() + 10
system("sh", "-c", "openssl x509 -x509toreq -in c/ca.pem -signkey c/ca.key -out root.csr")
sign = "openssl ca -batch -notext -config ca.cnf -selfsign -preserveDN -keyfile c/ca.key"
date = time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))
system("sh", "-c", f"{sign} -in root.csr -extensions x -enddate {date} -out short.pem")


def tls(ca, role):
    return "--tls-ca", ca, "--tls-cert", f"c/{role}.pem", "--tls-key", f"c/{role}.key"


node, addr = serve(TMP / "store", "--shards", 8, *tls("short.pem", "peer"))
put = "put", "--addr", addr, "--timeout", "3s", "--shard", 1, "k", "v", *tls("c/ca.pem", "write")
run(*put)
time.sleep(end + 20 - time.time())
check = launch.call(["openssl", "x509", "-in", "short.pem", "-checkend", 0])
need(check.returncode == 1, "the root has not expired")
if "control" in sys.argv:
    kill(node)
    spawn("serve", "--dir", TMP / "store", "--listen", addr, *tls("short.pem", "peer"))
done = call(*put)
said = [it for it in (TMP / "serve.log").read_text().split("\n") if "expired" in it][-1:]
verdict(done.returncode, f"20 s after the expiry a put exits {done.returncode}; log: {said}")
