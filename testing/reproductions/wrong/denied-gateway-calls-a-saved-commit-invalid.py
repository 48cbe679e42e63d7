"""A keyed commit is saved through one gateway. Its retry reaches another, whose own certificate was
issued with the role `read`. The answer must be its receipt or `unknown`. With `control` the commit has
an `id` in place of its key.
"""

import http.client
import json
import ssl
import subprocess
import sys

from pools import start_secure_pool, tls_flags

from rig import TMP, endpoint, need, next_line, run, spawn, system, verdict

certs = TMP / "certs"
run("certs", "--dir", certs)
run("certs", "--dir", certs, "--gateway", "127.0.0.1")
system(
    *[
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-days",
        "1",
    ],
    *("-CA", certs / "ca.pem", "-CAkey", certs / "ca.key", "-subj", "/OU=read/CN=gateway"),
    *("-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1"),
    *("-addext", "extendedKeyUsage=serverAuth,clientAuth"),
    *("-keyout", certs / "reader.key", "-out", certs / "reader.pem"),
)
at = ("--addr", start_secure_pool(certs), "--listen", "127.0.0.1:0")
context = ssl.create_default_context(cafile=certs / "ca.pem")
context.verify_flags &= ~ssl.VERIFY_X509_STRICT
context.load_cert_chain(certs / "write.pem", certs / "write.key")
request = {"group": "acme", "ops": [{"op": "append", "prefix": "m/", "value": "hi"}]}
headers = {"Content-Type": "application/json"}
if "control" in sys.argv:
    request["id"] = {"client": "api-7", "n": 1}
else:
    headers["Idempotency-Key"] = "k"


def send(name):
    if not (
        ready := next_line(spawn("gateway", *at, *tls_flags(certs, name), stdout=subprocess.PIPE))
    ):
        return None, {"error": "unknown"}  # It has refused to start.
    connection = http.client.HTTPSConnection(*endpoint(ready["addr"]), timeout=60, context=context)
    connection.request("POST", "/v1/apply", json.dumps(request), headers)
    reply = connection.getresponse()
    return reply.status, json.load(reply)


need(send("gateway")[0] == 200, "the first try was not saved")
status, result = send("reader")
verdict(
    result.get("error", "unknown") == "unknown", f"the saved commit's retry got {status} {result}"
)
