"""Known fault K20. `force-recover` explains its loss, and goes on "at seq N". A confirmed commit with a
`seq` up to N must then be kept.

A leader is cut off, takes five commits that it cannot save, and dies. The other two save three others,
and are lost. The first is forced on. With `control` it took no commits while it was cut off.
"""

from isolation import isolate

isolate(network=True)

import re
import subprocess
import sys
import time

from rig import Cluster, call, lines, need, next_line, put, run, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
cluster = Cluster("--memory", "32MiB").form()
first = cluster.leader()
others = [n for n in range(3) if n != first]
addr, rest = cluster.addrs[first], ",".join(cluster.addrs[n] for n in others)
caller = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def send(*keys: str) -> None:
    caller.stdin.write(lines({"ops": [put(0, key, "v")]} for key in keys).encode())
    caller.stdin.flush()


send("first")
need("seq" in next_line(caller), "nothing is saved")
ports = ",".join(cluster.addrs[n].split(":")[1] for n in others)
rule = f"tcp dport {{ {ports} }} reject with tcp reset"
system("nft", f"table ip cut {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}")
if "control" not in sys.argv:
    send(*(f"unsaved{n}" for n in range(5)))
time.sleep(1)
caller.kill()
cluster.kill(first)
system("nft", "delete table ip cut")
saved = {
    f"k{n}": run("put", "--addr", rest, "--shard", 0, f"k{n}", "v")[0]["seq"] for n in range(3)
}
for n in others:
    cluster.kill(n)
cluster.start(first)

force, told = ("cluster", "force-recover", "--partition=0", "--addr", addr), []
need(
    within(30, lambda: told.append(call(*force).stderr) or "--accept-data-loss=" in told[-1]),
    told[-1:],
)
print(told[-1])
run(*force, re.search(r"--accept-data-loss=\w+", told[-1])[0])
named = re.search(r"on from \S+ at seq (\d+)", told[-1])
lost = [
    seq
    for key, seq in saved.items()
    if not run("get", "--addr", addr, "--shard", 0, key)[0]["value"]
]
verdict(
    not named or all(seq > int(named[1]) for seq in lost),
    f"it goes on at seq {named and named[1]}, and loses the confirmed commits {lost}",
)
