"""A leader "hands over in about 2 seconds" if it "cannot be reached by its clients" (failures.md, Q169).

A partition's only caller has a certificate for one group. Its packets to the leader are dropped, while it
reaches the followers and they reach the leader. Its commit must be saved. With `control` it has the role `write`.
"""

import subprocess
import sys
import time

import isolation

isolation.isolate(network=True)

from pools import tls_flags

from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, system, verdict, within

from harness.launch import three_zones, topology

GID = 4242
system("ip", "link", "set", "lo", "up")
certs, addrs = TMP / "certs", free_addrs(6)
run("certs", "--dir", certs, "--hosts", "127.0.0.1")
run("certs", "--dir", certs, "--name", "acme", "--write", "acme")
for n, addr in enumerate(addrs):
    where = "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr
    spawn("serve", *where, "--memory", "32MiB", *tls_flags(certs, "peer"))
settings = dict(cluster="c", replicas=3, shards=32, catalogue=addrs[3:])
(TMP / "topology.toml").write_text(topology(three_zones(addrs), [addrs[:3]], **settings))
admin = "--addr", addrs[0], *tls_flags(certs, "admin")
run("cluster", "init", TMP / "topology.toml", "--groups", *tls_flags(certs, "admin"))
own = "--addr", ",".join(addrs[:3]), *tls_flags(certs, "write" if "control" in sys.argv else "acme")
message = lines([{"group": "acme", "ops": [{"op": "append", "prefix": "m/", "value": "hi"}]}])
need("root" in parse(call("apply", *own, stdin=message).stdout)[0], "the first commit failed")
time.sleep(3)


def leader():
    nodes = (node for it in parse(call("status", *admin).stdout) for node in it["nodes"])
    leaders = (it["addr"] for it in nodes if it.get("role") == "leader")
    return next((it for it in leaders if it in addrs[:3]), None)


first = within(30, leader) and leader()
need(first, "no leader")
rule = f"meta skgid {GID} tcp dport {first.split(':')[1]} drop"
table = f"table ip cut {{\n chain out {{ type filter hook output priority 0; {rule}; }}\n}}\n"
need(subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode == 0, "nft failed")
began, wrap = time.monotonic(), ["setpriv", f"--regid={GID}", "--clear-groups"]
caller = spawn("apply", *own, wrap=wrap, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
answer = caller.communicate(message.encode())[0].decode().strip()
took, kept = time.monotonic() - began, "kept" if leader() == first else "left"
verdict('"root"' in answer, f"the leader {kept} its place, and after {took:.0f} s came {answer}")
