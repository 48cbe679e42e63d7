"""A refused commit "will never apply" (Q3), and an old one does not apply behind a later one with "the same
client name" (identities.md).

A service sets a title to B as number 6 of its name. Its number 5, which sets A and had not arrived, is then
refused as superseded. The service gets a certificate that is limited to its group, and replays its outbox.
The title must stay B. With `born` its identities come from `identity()`. With `control` it keeps its
certificate.
"""

import sys

from pools import start_secure_pool

from rig import TMP, need, run, verdict
from shardroot import Client, Commit, Identity, Refused, Tls

certs = TMP / "certs"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
addr = start_secure_pool(certs)


def connect(name):
    tls = Tls(*(str(certs / it) for it in ("ca.pem", f"{name}.pem", f"{name}.key")))
    return Client(addr, tls=tls).group("acme")


def send(group, title, identity):
    try:
        return f"saved at {group.commit(Commit().put('', 'title', title), identity).seq}"
    except Refused as error:
        return f"refused as {error.cause}"


before = connect("write")
five, six = ((before.identity if "born" in sys.argv else Identity)("api-7", n) for n in (5, 6))
need(send(before, "B", six).startswith("saved"), "number 6 was not saved")
first = send(before, "A", five)
need(first.startswith("refused"), f"number 5 was {first}")
after = connect("write" if "control" in sys.argv else "acme")
again, repeat = send(after, "A", five), send(after, "B", six)
title = after.get("", "title").value
verdict(
    title == b"B",
    f"number 5 was {first}, and then {again}; number 6 is {repeat}; the title is {title}",
)
