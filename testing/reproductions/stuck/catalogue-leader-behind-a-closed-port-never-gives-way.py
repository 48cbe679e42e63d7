"""A firewall drops all that is sent to the port of the catalogue's leader. Its own calls go out. The other two nodes of
the catalogue are sound, so it must go on: a group must move within a minute. With `member` a follower of a partition
dies as well, and that partition must still serve after 90 s. With `control` the closed port is a follower's.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, call, kill, need, run, spawn, system, verdict, within

from harness.launch import topology

ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(9)]
at = "--addr", ",".join(ADDRS[:6])
system("ip", "link", "set", "lo", "up")
nodes = {
    it: spawn("serve", "--cluster=t", "--dir", TMP / it, "--listen", it, "--memory=32MiB")
    for it in ADDRS
}
await_listening(*ADDRS)
zones = {zone: ADDRS[n::3] for n, zone in enumerate("abc")}
settings = dict(cluster="t", shards=16, catalogue=ADDRS[6:])
(TMP / "t.toml").write_text(topology(zones, [ADDRS[:3], ADDRS[3:6]], **settings))
run("cluster", "init", "--groups", TMP / "t.toml")
run("cluster", "auto", "--balance=off", *at)
home = run("put", *at, "--group=acme", "k", "v")[0]["partition"]
need(within(30, lambda: not call("cluster", "status", "--check", *at).returncode), "not healthy")
status = run("cluster", "status", "--all", *at)[0]
role = "follower" if "control" in sys.argv else "leader"
walled = next(it["addr"] for it in status["catalogue"] if it["role"] == role)
rule = f"ip daddr {walled.split(':')[0]} tcp dport 7400 drop;"
system("nft", f"table ip wall {{ chain in {{ type filter hook input priority 0; {rule} }}; }}")

if "member" in sys.argv:
    crew = status["partitions"][home]["nodes"]
    kill(nodes[next(it["addr"] for it in crew if it["role"] == "follower")])
    time.sleep(90)
    done = call("put", *at, "--group=acme", "k", "later", "--timeout=20s")
else:
    time.sleep(10)
    end = time.monotonic() + 60
    move = "cluster", "move", *at, "--group=acme", "--to", 1 - home, "--timeout=20s"
    while (done := call(*move)).returncode and time.monotonic() < end:
        time.sleep(1)
print(call("cluster", "status", *at).stdout[:1200])
verdict(not done.returncode, f"with the port of a {role} closed: {done.stderr or done.stdout}")
