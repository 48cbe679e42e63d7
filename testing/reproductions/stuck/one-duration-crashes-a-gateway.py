"""No request may end a gateway, which all tenants share.

A caller that may only read one group sends a commit whose timer is 2^64 seconds long, spelled in two
parts. It must get an error, and the next caller an answer. With `control` it is a nanosecond shorter.
"""

import http.client
import json
import ssl
import subprocess
import sys

from pools import start_secure_pool, tls_flags

from rig import TMP, endpoint, need, next_line, run, spawn, verdict

certs = TMP / "certs"
run("certs", "--dir", certs)
run("certs", "--dir", certs, "--gateway", "127.0.0.1")
run("certs", "--dir", certs, "--name", "reader", "--read", "news")
at = ("--addr", start_secure_pool(certs), "--listen", "127.0.0.1:0")
gateway = spawn("gateway", *at, *tls_flags(certs, "gateway"), stdout=subprocess.PIPE)
need(ready := next_line(gateway), "the gateway did not start")


def send(name, group, after):
    context = ssl.create_default_context(cafile=certs / "ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(certs / f"{name}.pem", certs / f"{name}.key")
    connection = http.client.HTTPSConnection(*endpoint(ready["addr"]), timeout=60, context=context)
    request = {
        "group": group,
        "ops": [{"op": "put", "key": "k", "value": "v", "expire_after": after}],
    }
    try:
        connection.request(
            "POST", "/v1/apply", json.dumps(request), {"Content-Type": "application/json"}
        )
        return connection.getresponse().status
    except OSError as error:
        return type(error).__name__


need(send("write", "acme", "1h") == 200, "the first commit failed")
rest = "999999999ns" if "control" in sys.argv else "1000000000ns"
own = send("reader", "news", f"{2**64 - 1}s {rest}")
other = send("write", "acme", "1h")
verdict(
    own in (400, 403) and other == 200,
    f"the caller got {own}, the next one {other}, and the gateway's exit status is {gateway.poll()}",
)
