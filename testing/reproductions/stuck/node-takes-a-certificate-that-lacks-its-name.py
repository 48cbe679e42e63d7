"""If new certificate files are not valid, nodes keep the old ones, and an alert fires (Q251).

The operator renews the nodes' certificate, and leaves two of the three machines out of `--hosts`.
New clients must still be served after one machine is lost. With `control`, all three are listed.
"""

import sys
import time

from pools import tls_flags

from rig import TMP, call, free_addrs, kill, need, run, spawn, topology, verdict, within

certs, hosts = TMP / "certs", [f"127.0.1.{n}" for n in (1, 2, 3)]
addrs = [it.replace("127.0.0.1", hosts[n % 3]) for n, it in enumerate(free_addrs(6))]
run("certs", "--dir", certs, "--hosts", ",".join(hosts))
nodes = [
    spawn(
        *("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr),
        *("--memory", "32MiB", *tls_flags(certs, "peer")),
    )
    for n, addr in enumerate(addrs)
]
zones = {zone: addrs[n::3] for n, zone in enumerate("abc")}
(TMP / "t.toml").write_text(topology(zones, cluster="c", shards=16, catalogue=addrs[3:]))
run("cluster", "init", TMP / "t.toml", "--groups", *tls_flags(certs, "admin"))
at = "--addr", ",".join(addrs[:3]), *tls_flags(certs, "admin")
run("put", *at, "--group", "acme", "k", "v")
need(within(30, lambda: call("cluster", "status", *at, "--check").returncode == 0), "not healthy")

listed = hosts if "control" in sys.argv else hosts[:1]
if call("certs", "--dir", certs, "--hosts", ",".join([*listed, "127.0.1.4"])).returncode:
    verdict(True, "`certs` refuses to drop the names")
time.sleep(3)
status = call("cluster", "status", *at).stdout
lost = sum(f"{addr} is down" in status for addr in addrs)
kill(nodes[0])


def put():
    return call("put", *at, "--group", "acme", "k", "w", "--timeout", "5s").returncode == 0


is_served = within(30, put)
verdict(
    is_served and not lost,
    f"{lost} of 6 running nodes can no longer be dialed. With one node lost, a new client's put "
    f"{'is saved' if is_served else 'fails for 30 s'}",
)
