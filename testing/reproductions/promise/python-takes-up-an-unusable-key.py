"""A Python client must keep working when its certificate files are replaced by a set that it cannot
connect with.

The new set has an Ed25519 key, which the node and the command accept. With `control` it has an RSA
key. It needs openssl.
"""

import os
import sys
import time
from pathlib import Path

from rig import TMP, run, serve, system, verdict

os.environ["GRPC_VERBOSITY"] = "NONE"
import shardroot

os.chdir(TMP)
system(
    *[
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-keyout",
        "ca.key",
        "-out",
        "ca.pem",
        "-subj",
        "/CN=ca",
        "-days",
        "2",
    ]
)
Path("ext").write_text("subjectAltName=IP:127.0.0.1\nextendedKeyUsage=serverAuth,clientAuth\n")


def issue(name, role, kind):
    system(
        *f"openssl req -newkey {kind} -nodes -keyout {name}.key -out req -subj /CN={name}/OU={role}".split()
    )
    system(
        *f"openssl x509 -req -in req -CA ca.pem -CAkey ca.key -days 1 -extfile ext -out {name}.pem".split()
    )
    return "--tls-ca", "ca.pem", "--tls-cert", f"{name}.pem", "--tls-key", f"{name}.key"


_, addr = serve(TMP / "store", "--shards", 8, *issue("node", "peer", "rsa:2048"))
issue("app", "write", "rsa:2048")
client = shardroot.Client(addr, tls=shardroot.Tls("ca.pem", "app.pem", "app.key"), timeout=3)
client.get(0, "k")
run(
    "put",
    "--addr",
    addr,
    "--shard",
    0,
    "k",
    "v",
    *issue("app", "write", "rsa:2048" if "control" in sys.argv else "ed25519"),
)
time.sleep(2.5)
try:
    outcome = client.get(0, "k").value
except shardroot.Error as error:
    outcome = repr(error)
verdict(outcome == b"v", f"after the change, Python's get gave {outcome}")
