"""A gateway's audit log must have each caller that gets a feed's snapshot.

One caller starts a snapshot, and keeps its first cursor. Another resumes from that with only `from`, and
gets all of the group's keys. With `control` the second gives `snapshot` too.
"""

import http.client
import json
import ssl
import subprocess
import sys

from pools import start_secure_pool, tls_flags

from rig import TMP, endpoint, lines, need, next_line, run, spawn, stop, verdict

certs, log = TMP / "certs", TMP / "gateway.log"
run("certs", "--dir", certs)
run("certs", "--dir", certs, "--gateway", "127.0.0.1")
for name in "ann", "eve":
    run("certs", "--dir", certs, "--name", name, "--read", "acme")
at = ("--addr", start_secure_pool(certs))
puts = [{"op": "put", "key": f"m/{n}", "value": "x" * 1000} for n in range(2000)]
run("apply", *at, *tls_flags(certs, "write"), stdin=lines([{"group": "acme", "ops": puts}]))
flags = (*at, "--listen", "127.0.0.1:0", *tls_flags(certs, "gateway"))
gateway = spawn("gateway", *flags, stdout=subprocess.PIPE, stderr=log.open("w"))
where = endpoint(next_line(gateway)["addr"])


def watch(name, query):
    context = ssl.create_default_context(cafile=certs / "ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(certs / f"{name}.pem", certs / f"{name}.key")
    connection = http.client.HTTPSConnection(*where, timeout=60, context=context)
    connection.request("GET", f"/v1/watch?group=acme&no_follow&{query}")
    return list(map(json.loads, connection.getresponse()))


cursor = next(it["cursor"] for it in watch("ann", "snapshot") if "cursor" in it)
keys = sum(
    "key" in it for it in watch("eve", f"from={cursor}" + "&snapshot" * ("control" in sys.argv))
)
stop(gateway)
entries = [it for it in log.read_text().splitlines() if "audit" in it and "snapshot" in it]
need(any("ann" in it for it in entries), "the first snapshot is not logged")
own = sum("eve" in it for it in entries)
verdict(
    own or not keys, f"eve got {keys} of the group's 2000 keys, and {own} audit entries name her"
)
