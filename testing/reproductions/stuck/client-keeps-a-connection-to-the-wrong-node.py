"""A running client should find the leader after two nodes restarted with new IP addresses, once the
names are right again.

Node 1 gets the address that node 0 had, as pods do, and the names lag by 5 s. Node 0 then leads.
There is no TLS. It needs root, for a private network and `/etc/hosts`. With the argument `control`
the names change at once.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import signal
import subprocess
import time

from rig import (
    TMP,
    Json,
    call,
    kill,
    lines,
    need,
    next_line,
    put,
    run,
    spawn,
    system,
    verdict,
    within,
)

need(os.geteuid() == 0, "this needs root")
system("ip", "link", "set", "lo", "up")
hosts, names = [f"127.0.1.{n + 1}" for n in range(3)], [f"db{n}.test:7400" for n in range(3)]
every = ",".join(names)


def publish():
    return (TMP / "hosts").write_text(
        "".join(f"{host} db{n}.test\n" for n, host in enumerate(hosts))
    )


publish()
system("mount", "--bind", TMP / "hosts", "/etc/hosts")


def start(n):
    return spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        f"{hosts[n]}:7400",
        "--advertise",
        names[n],
    )


nodes = [start(n) for n in range(3)]
(TMP / "topology.toml").write_text(
    'cluster = "c"\nreplicas = 3\nshards = 8\n[zones]\n'
    + "".join(f'z{n} = ["{names[n]}"]\n' for n in range(3))
)
run("cluster", "init", TMP / "topology.toml")


def healthy():
    return call("cluster", "status", "--addr", every, "--check").returncode == 0


need(within(30, healthy), "the cluster did not form")
client = spawn(
    "apply", "--addr", every, "--timeout", "15s", stdin=subprocess.PIPE, stdout=subprocess.PIPE
)


def commit() -> Json:
    client.stdin.write(lines([{"ops": [put(1, "k", "v")]}]).encode())
    client.stdin.flush()
    return next_line(client)


need("root" in commit(), "the first commit failed")
kill(nodes[0])
kill(nodes[1])
hosts[:2] = "127.0.1.9", hosts[0]
if "control" in sys.argv:
    publish()
nodes[:2] = start(0), start(1)
began = time.monotonic()
client.stdin.write(lines([{"ops": []}]).encode())
client.stdin.flush()
time.sleep(5)
publish()
next_line(client)
for _ in range(20):
    need(within(30, healthy), "the cluster did not heal")
    leader = names.index(
        next(
            node["addr"]
            for node in run("status", "--addr", every)[0]["nodes"]
            if node["role"] == "leader"
        )
    )
    if leader == 0:
        break
    # A handover prefers the other two. A pause this short leaves the client's connections open.
    nodes[leader].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    nodes[leader].send_signal(signal.SIGCONT)
need(leader == 0, "node 0 did not get to lead")
answers = [commit() for _ in range(3)]
run("put", "--addr", every, "--shard", 1, "k", "from a new client")
verdict(
    "root" in answers[-1],
    f"the cluster is healthy and a new client commits. After {time.monotonic() - began:.0f} s the running client gets {answers[-1]}",
)
