"""Nodes read new certificate files with no restart (Q251).

The operator renews with `certs --dir certs`, which falls back to the names of localhost, and a node
restarts on that file. The operator then renews with the right `--hosts`. The node must come back.
With `control`, the first renewal has the right names too.
"""

import sys

from pools import tls_flags

from rig import (
    TMP,
    await_listening,
    call,
    free_addrs,
    need,
    run,
    spawn,
    stop,
    topology,
    verdict,
    within,
)

certs, hosts = TMP / "certs", [f"127.0.1.{n}" for n in (1, 2, 3)]
addrs = [it.replace("127.0.0.1", hosts[n % 3]) for n, it in enumerate(free_addrs(6))]
named = "--hosts", ",".join(hosts)
run("certs", "--dir", certs, *named)


def start(n: int):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n]
    return spawn("serve", *where, "--memory", "32MiB", *tls_flags(certs, "peer"))


nodes = [start(n) for n in range(6)]
zones = {zone: addrs[n::3] for n, zone in enumerate("abc")}
(TMP / "t.toml").write_text(topology(zones, cluster="c", shards=16, catalogue=addrs[3:]))
run("cluster", "init", TMP / "t.toml", "--groups", *tls_flags(certs, "admin"))
at = "--addr", ",".join(addrs[:2]), *tls_flags(certs, "admin")


def healthy():
    return call("cluster", "status", *at, "--check").returncode == 0


need(within(30, healthy), "not healthy")

if call("certs", "--dir", certs, *(named if "control" in sys.argv else ())).returncode:
    verdict(True, "`certs` refuses to drop the names")
stop(nodes[2])
node = start(2)
if within(3, lambda: node.poll() is not None):
    verdict(True, "the node refuses to start on a certificate that lacks its name")
await_listening(addrs[2])
run("certs", "--dir", certs, *named)
is_back = within(30, healthy, 0.5)
why = call("cluster", "status", *at).stdout.partition('"message":"')[2][:130]
verdict(is_back, "the node is back" if is_back else f"30 s after the files were mended: {why}")
