"""With TLS, a partition whose nodes have names should outlive one restart while the first of two
name servers is silent.

Each lookup then takes the C library's default of 5 s, and succeeds. The verdict comes from each
node's `/readyz`. It needs root, for a private network and `resolv.conf`. With the argument
`control` both name servers answer. With `plain` there is no TLS, and it passes too.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import socket
import threading
import time
import urllib.request
from contextlib import suppress

from rig import TMP, call, kill, need, run, spawn, system, verdict, within

need(os.geteuid() == 0, "this needs root")
system("ip", "link", "set", "lo", "up")
for name, text in (
    ("resolv.conf", "nameserver 127.0.0.51\nnameserver 127.0.0.52\n"),
    ("nsswitch.conf", "hosts: files dns\n"),
):
    (TMP / name).write_text(text)
    system("mount", "--bind", TMP / name, f"/etc/{name}")
silent: set[str] = set()


def name_server(host: str) -> None:
    """Gives 127.0.0.1 for every name."""
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.bind((host, 53))
        while True:
            query, asker = port.recvfrom(512)
            question = query[12 : query.index(b"\0", 12) + 5]
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * question.endswith(b"\0\1\0\1")
            if host not in silent:
                port.sendto(
                    query[:2]
                    + b"\x81\x80\0\1\0"
                    + bytes([bool(answer)])
                    + bytes(4)
                    + question
                    + answer,
                    asker,
                )


for host in ("127.0.0.51", "127.0.0.52"):
    threading.Thread(target=name_server, args=[host], daemon=True).start()
names = [f"db{n}.test:{7400 + n}" for n in range(3)]
run("certs", "--dir", TMP / "certs", "--hosts", "db0.test,db1.test,db2.test,127.0.0.1")


def tls(role):
    return (
        []
        if "plain" in sys.argv
        else [
            "--tls-ca",
            TMP / "certs/ca.pem",
            "--tls-cert",
            TMP / f"certs/{role}.pem",
            "--tls-key",
            TMP / f"certs/{role}.key",
        ]
    )


def start(n):
    return spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        f"127.0.0.1:{7400 + n}",
        "--advertise",
        names[n],
        "--metrics",
        f"127.0.0.1:{9400 + n}",
        *tls("peer"),
    )


nodes = [start(n) for n in range(3)]
(TMP / "topology.toml").write_text(
    'cluster = "c"\nreplicas = 3\nshards = 8\n[zones]\n'
    + "".join(f'z{n} = ["{names[n]}"]\n' for n in range(3))
)
run("cluster", "init", TMP / "topology.toml", *tls("admin"))
need(
    within(
        30,
        lambda: (
            call("cluster", "status", "--addr", names[0], "--check", *tls("admin")).returncode == 0
        ),
    ),
    "the cluster did not form",
)
run("put", "--addr", names[0], "--shard", 1, "k", "v", *tls("write"))
leader = names.index(
    next(
        node["addr"]
        for node in run("status", "--addr", names[0], *tls("read"))[0]["nodes"]
        if node["role"] == "leader"
    )
)


def is_ready(n: int) -> bool:
    with suppress(OSError):
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{9400 + n}/readyz", timeout=2)
            .status
            == 200
        )
    return False


need(within(10, lambda: all(map(is_ready, range(3)))), "the nodes do not say that they are ready")
silent.update(["127.0.0.51"] * ("control" not in sys.argv))
began = time.monotonic()
need(socket.getaddrinfo("db0.test", 7400), "the second name server did not answer")
lookup = time.monotonic() - began
kill(nodes[leader])
start(leader)
time.sleep(3)
whole = within(60, lambda: all(map(is_ready, range(3))), 1)
put_ = call(
    "put",
    "--addr",
    ",".join(f"127.0.0.1:{7400 + n}" for n in range(3)),
    "--timeout",
    "10s",
    "--shard",
    1,
    "k",
    "w",
    *tls("write"),
)
verdict(
    whole,
    f"lookups take {lookup:.1f} s. After the leader's restart, {sum(map(is_ready, range(3)))} of 3 nodes are ready; a put gives {put_.stdout or put_.stderr}",
)
