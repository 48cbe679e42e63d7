"""A certificate that may only read one group sends a plain store an empty commit, under a writer's
name. That must be denied, and the writer must go on. With `control` it has the role `read` instead.
"""

import sys

from rig import TMP, call, lines, parse, put, run, serve, verdict

certs = TMP / "certs"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "bot", "--read", "news")


def tls(name):
    own = ("--tls-cert", certs / f"{name}.pem", "--tls-key", certs / f"{name}.key")
    return "--tls-ca", certs / "ca.pem", *own


def send(name, number, ops):
    commit = {"id": {"client": "api-7", "n": number}, "ops": ops}
    return parse(call("apply", "--addr", addr, *tls(name), stdin=lines([commit])).stdout)


_, addr = serve(TMP / "store", "--shards", 4, *tls("peer"))
send("write", 1, [put(0, "k", "first")])
send("read" if "control" in sys.argv else "bot", 2**63, [])
[answer] = send("write", 2, [put(0, "k", "second")])
verdict("seq" in answer, f"the writer's next commit gave {answer}")
