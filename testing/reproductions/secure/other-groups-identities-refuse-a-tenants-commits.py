"""A limited certificate's numbers "count only in their own group" (Q249), and it learns nothing of others (Q248).

A backend that may write every group commits to one group as `worker-1`, numbers 1 to 5. A certificate that
is limited to another group of that range then sends its own first commits, as `worker-1`, numbers 1 to 6.
All must be saved. With `control` the backend has another name.
"""

import itertools
import sys
from hashlib import sha256

from pools import start_secure_pool, tls_flags

from rig import TMP, call, lines, need, parse, run, verdict

names, near = (f"zeta{n}" for n in itertools.count()), sha256(b"acme").digest()[:2]
other = next(it for it in names if sha256(it.encode()).digest().startswith(near))
certs = TMP / "certs"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")


def send(certificate, group, client, number):
    ops = [{"op": "append", "prefix": "m/", "value": "hi"}]
    text = lines([{"group": group, "id": {"client": client, "n": number}, "ops": ops}])
    return parse(call("apply", "--addr", addr, *tls_flags(certs, certificate), stdin=text).stdout)[
        0
    ]


addr = start_secure_pool(certs)
backend = "backend-1" if "control" in sys.argv else "worker-1"
need(all("root" in send("write", other, backend, n) for n in range(1, 6)), "the backend failed")
answers = [send("acme", "acme", "worker-1", n) for n in range(1, 7)]
failed = [it for it in answers if "root" not in it]
verdict(not failed, f"{len(failed)} of the tenant's first 6 commits failed {failed[:1]}")
