"""A certificate limited to one group must not affect another group's commits (P284).

One tenant gives each of 600,000 commits a new client name. Another then commits under its first.
With `control` the first tenant keeps to one name.
"""

import subprocess
import sys

from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, topology, verdict

certs, addrs = TMP / "certs", free_addrs(4)
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
for group in "acme", "zeta":
    run("certs", "--dir", certs, "--name", group, "--write", group)


def tls(name):
    own = "--tls-cert", certs / f"{name}.pem", "--tls-key", certs / f"{name}.key"
    return "--tls-ca", certs / "ca.pem", *own


def commit(group, client, number):
    ops = [{"op": "put", "key": "k", "value": "v"}]
    return {"group": group, "id": {"client": client, "n": number}, "ops": ops}


for n, addr in enumerate(addrs):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
    spawn("serve", *where, "--memory", "32MiB", *tls("peer"))
settings = dict(cluster="c", replicas=1, shards=32, catalogue=addrs[1:])
(TMP / "topology.toml").write_text(topology({"z": addrs[:1]}, **settings))
run("cluster", "init", TMP / "topology.toml", "--groups", *tls("admin"))
sender = spawn("apply", "--addr", addrs[0], *tls("zeta"), stdin=subprocess.PIPE)
for n in range(600_000):
    name = "api" if "control" in sys.argv else f"r{n}"
    sender.stdin.write(lines([commit("zeta", name, n)]).encode())
sender.stdin.close()
sender.wait()
seq = run("status", "--addr", addrs[0], *tls("admin"))[0]["seq"]
need(seq > 250_000, f"only {seq} were saved")
first = lines([commit("acme", "api", 1)])
[answer] = parse(call("apply", "--addr", addrs[0], *tls("acme"), stdin=first).stdout)
verdict("root" in answer, f"after {seq} commits, the other tenant's first gave {answer}")
