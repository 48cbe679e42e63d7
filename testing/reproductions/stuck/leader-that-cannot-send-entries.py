"""When the leader's network drops its full-size packets, the two healthy nodes should take over, or
`cluster status` should say what is wrong.

This is a wrong MTU on one machine. Heartbeats are small and pass, and any batch over about 1.3 kB
does not. Each node has a network namespace, so it needs root, `ip` and `nft`. With the argument
`control` the leader loses all its packets to its peers, and is replaced.
"""

import os
import sys

from isolation import isolate

isolate(network=True)
import subprocess

from rig import TMP, call, cleanup, kill, need, parse, run, spawn, system, verdict, within

need(os.geteuid() == 0, "this needs root")
for words in ("set lo up", "add switch type bridge", "set switch up"):
    system("ip", "link", *words.split())
system("ip", "addr", "add", "10.9.0.9/24", "dev", "switch")
hosts = [f"10.9.0.{n + 1}" for n in range(3)]
addrs = [f"{host}:7400" for host in hosts]
inside = []
for n, host in enumerate(hosts):
    holder = subprocess.Popen(["unshare", "-n", "sleep", "600"])
    cleanup.callback(kill, holder)
    need(
        within(
            5, lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
        ),
        "no namespace",
    )
    inside.append(["nsenter", "-t", holder.pid, "-n"])
    system(
        "ip",
        "link",
        "add",
        f"port{n}",
        "master",
        "switch",
        "up",
        "type",
        "veth",
        "peer",
        "eth0",
        "netns",
        holder.pid,
    )
    for words in (
        "link set lo up",
        "link set eth0 gso_max_segs 1 up",
        f"addr add {host}/24 dev eth0",
    ):
        system(*inside[n], "ip", *words.split())
    spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        addrs[n],
        "--insecure",
        wrap=inside[n],
    )
every = ",".join(addrs)
(TMP / "topology.toml").write_text(
    'cluster = "c"\nreplicas = 3\nshards = 8\n[zones]\n'
    + "".join(f'z{n} = ["{addrs[n]}"]\n' for n in range(3))
)
run("cluster", "init", TMP / "topology.toml")


def healthy():
    return call("cluster", "status", "--addr", every, "--check").returncode == 0


need(within(30, healthy), "the cluster did not form")


def saves(value, seconds):
    return (
        call(
            "put", "--addr", every, "--timeout", f"{seconds}s", "--shard", 1, "k", value
        ).returncode
        == 0
    )


need(saves(os.urandom(2000).hex(), 10), "the first commit failed")


def leader():
    return [
        node["addr"]
        for node in run("status", "--addr", every)[0]["nodes"]
        if node["role"] == "leader"
    ]


first = addrs.index(leader()[0])

peers = ", ".join(host for host in hosts if host != hosts[first])
size = 0 if "control" in sys.argv else 1400
system(
    *inside[first],
    "nft",
    f"table ip t {{ chain c {{ type filter hook output priority 0; ip daddr {{ {peers} }} meta length > {size} drop; }}; }}",
)
large = saves(os.urandom(2000).hex(), 45)
small = saves("small", 15)
problems = [
    p["message"]
    for s in parse(call("cluster", "status", "--addr", every).stdout)
    for p in s["problems"]
]
verdict(
    large and small,
    f"a commit of 4 kB saved within 45 s: {large}; then one of 5 bytes within 15 s: {small}; the leader was {addrs[first]} "
    f"and is {leader()}; cluster status --check passes: {healthy()}; problems: {problems}",
)
