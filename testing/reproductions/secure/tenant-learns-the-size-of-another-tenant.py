"""A limited certificate may "learn where the nodes and ranges are. All else is denied" (Q248).

A group is moved alone, and so has its own range. A certificate that may only read another group runs
`ranges` before and after that group gains 4 MB. It must not see the gain. With `control` there is none.
"""

import base64
import os
import sys
from hashlib import sha256

from pools import tls_flags

from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, verdict

from harness.launch import topology

certs, addrs = TMP / "certs", free_addrs(5)
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "reader", "--read", "news")
for n, addr in enumerate(addrs):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
    spawn("serve", *where, "--memory", "32MiB", *tls_flags(certs, "peer"))
settings = dict(cluster="c", replicas=1, shards=32, catalogue=addrs[2:])
(TMP / "topology.toml").write_text(topology({"z": addrs[:2]}, [addrs[:1], addrs[1:2]], **settings))
run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
admin, position = ("--addr", addrs[0], *tls_flags(certs, "admin")), sha256(b"acme").hexdigest()[:12]
run("cluster", "auto", *admin, "--balance", "off")
run(
    "cluster",
    "move",
    *admin,
    "--group",
    "acme",
    "--to",
    1 - run("locate", *admin, "--group", "acme")[0]["partition"],
)


def size():
    listed = parse(call("ranges", "--addr", addrs[0], *tls_flags(certs, "reader")).stdout)
    own = [
        it
        for it in listed
        if it.get("positions") == f"{position}-{position}" and it.get("state") == "owned"
    ]
    need(own or not listed, f"the group has no range of its own: {listed[:1]}")
    return sum(it.get("bytes") or 0 for it in own)


before = size()
ops = [
    {"op": "put", "key": str(n), "value_base64": base64.b64encode(os.urandom(100_000)).decode()}
    for n in range(40)
]
run("apply", *admin, stdin=lines([{"group": "acme", "ops": [] if "control" in sys.argv else ops}]))
after = size()
verdict(
    after - before < 1_000_000,
    f"the other tenant saw the range of `acme` go from {before} to {after} bytes",
)
