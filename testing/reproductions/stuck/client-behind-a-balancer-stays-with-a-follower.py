"""A client that can reach a partition only through a round-robin TCP balancer finds its leader.

Six puts are made from a network namespace in which the nodes' own addresses lead nowhere.
"""

import subprocess

from isolation import isolate

isolate(network=True)

from rig import TMP, call, cleanup, kill, run, spawn, system, verdict_now

from harness.proxy import Proxy, dial, half_close

PORTS = 7401, 7402, 7403


hold = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
cleanup.callback(kill, outside := subprocess.Popen(hold, stdout=subprocess.PIPE))
outside.stdout.readline()
there = ["nsenter", "-t", outside.pid, "-n"]
system(*f"ip link add near type veth peer name far netns {outside.pid}".split())
for wrap, link, host in ([], "near", 1), (there, "far", 2):
    steps = f"ip link set lo up; ip addr add 10.9.0.{host}/24 dev {link}; ip link set {link} up"
    system(*wrap, "sh", "-ec", steps)
for port in PORTS:
    spawn("serve", "--cluster", "c", "--dir", TMP / str(port), "--listen", f"127.0.0.1:{port}")
zones = "".join(f'z{port} = ["127.0.0.1:{port}"]\n' for port in PORTS)
(TMP / "t.toml").write_text(f'cluster = "c"\nreplicas = 3\nshards = 8\n[zones]\n{zones}')
run("cluster", "init", TMP / "t.toml")
Proxy(
    lambda it: dial(f"127.0.0.1:{PORTS[it.number % 3]}"), listen="10.9.0.1:7400", ending=half_close
)

put = "put", "--addr", "10.9.0.1:7400", "--shard", 1, "k", "v"
failed = [done.stderr for done in (call(*put, wrap=there) for _ in range(6)) if done.returncode]
verdict_now(not failed, f"{len(failed)} of 6 puts to a healthy partition failed. {failed[:1]}")
