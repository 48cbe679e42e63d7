"""A certificate limited to one group must not affect another group's commits (P284).

One tenant gives each of 600,000 commits a new client name. Another then commits under its first.
With `control` the first tenant keeps to one name.
"""

import subprocess
import sys

from pools import start_secure_pool, tls_flags

from rig import TMP, call, lines, need, parse, run, spawn, verdict

certs = TMP / "certs"
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
for group in "acme", "zeta":
    run("certs", "--dir", certs, "--name", group, "--write", group)


def commit(group, client, number):
    ops = [{"op": "put", "key": "k", "value": "v"}]
    return {"group": group, "id": {"client": client, "n": number}, "ops": ops}


addr = start_secure_pool(certs)
sender = spawn("apply", "--addr", addr, *tls_flags(certs, "zeta"), stdin=subprocess.PIPE)
for n in range(600_000):
    name = "api" if "control" in sys.argv else f"r{n}"
    sender.stdin.write(lines([commit("zeta", name, n)]).encode())
sender.stdin.close()
sender.wait()
seq = run("status", "--addr", addr, *tls_flags(certs, "admin"))[0]["seq"]
need(seq > 250_000, f"only {seq} were saved")
first = lines([commit("acme", "api", 1)])
[answer] = parse(call("apply", "--addr", addr, *tls_flags(certs, "acme"), stdin=first).stdout)
verdict("root" in answer, f"after {seq} commits, the other tenant's first gave {answer}")
